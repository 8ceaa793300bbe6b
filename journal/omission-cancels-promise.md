# An omitted repeat cancels a webhook's promise

**Found by** an independent model-run test of [the fix for aborted polls](aborted-poll-loses-answer.md), which caused it. A webhook promised an answer,
ignored the repeated question, and its no was never recorded.

**Cause.** The omission of a decided proposal ends the requests for it.

**Fix.** If that proposal was promised before, the omission renews the promise.

**Test.** `WebhookTest.aPromiseStandsIfTheWebhookOmitsTheRepeatedQuestion` failed before.

**Cost.** One bit per promised proposal.

**Open.** A further such test showed that an omitted repeat still cancels the promise after a restart, which forgets that bit, and on an open proposal, which the manual
says is then sent again. No fix was tried. The two `knownIssueAnOmittedRepeat` tests of `WebhookTest` show them.
