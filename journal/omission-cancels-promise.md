# An omitted repeat cancels a webhook's promise

**Found by** independent model-run tests of [the fix for aborted polls](aborted-poll-loses-answer.md), which caused it. A webhook promised an answer,
ignored the repeated question, and its no was never recorded.

**Cause.** The node accepted an answer only while it knew of a promise or a running request. An omission, a lapse or a failure withdrew the question,
and the omission of a decided proposal ended its requests.

**Failed attempts.** One bit per position remembered a promise on a decided proposal. That missed open proposals and restarts, and no record of promises can be
complete, since the response with one can be lost. Treating every omission as `later` was correct, but a webhook that never votes on some proposals, like that of the
benchmark, would have filled the limits for outstanding answers and for decided proposals.

**Fix.** The default is reversed: a question counts as promised, unless this process and policy sent all its requests and saw each one omitted. The node polls for a promised
question, repeats it, and takes its answer from any response. Nothing withdraws it.

**Tests.** Seen failing without the fix, in `WebhookTest`: `aPromiseOnAnOpenProposalStandsIfTheWebhookOmitsTheRepeatedQuestion`,
`aPromiseStandsIfTheWebhookOmitsTheQuestionAfterARestart`, `aPromiseStandsIfItsResponseWasLost` and `anAnswerIsCastWhileItsQuestionAwaitsAnotherRequest`.
`decidedProposalIsRepeatedOnlyOnce` now opens its proposal 4 s after the start, since an earlier process can have asked about an earlier block.
One rerun of each of the two cases with real processes passed.

**Cost.** A webhook that never answers `later` gets polls if it omits a proposal from before a start or a reload, or that of a failed request. It gets that proposal once a minute
until block time passes the deadline. The policy thread scans up to 65,536 items twice a second. Speed was not measured.
