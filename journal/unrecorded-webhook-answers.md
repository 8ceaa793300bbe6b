# Restarts left webhook answers unrecorded

**Found by** an independent model-run test of histories: 34 of about 1,300 answers near a fault had no ballot, all of one node that restarted
five times in a minute. Another such test showed the first cause with one restart.

**Symptom.** In a run with one webhook node of four, seven restarts and a boundary every 3 s, 94 of the 930 proposals that the webhook was asked about
got no ballot. The 24 that were examined were never sent again, so the mock webhook was not at fault. [An aborted poll](aborted-poll-loses-answer.md) is a further cause.

| Cause | Fix |
| --- | --- |
| A batch whose first sheet was of a later epoch than its opening looked, to the next process, like one from before a lost journal. Its decided proposals were withheld from the policy. | The node reserves such a batch in its opening epoch, before any other sheet and before the floor rises. The signer does so only if its journal covers that opening. |
| A batch without a choice entered the journal only in the maintenance, up to 500 ms after the question. If it then closed while the node was down, the next process did not ask. | It is reserved when the policy defers it. |
| A signed yes became a late record only if it was of the epoch in which the stored ledger ended. | That of a later epoch does too. |
| `policy-questions` got a batch 5 s after this process learned of its outcomes, or up to 500 ms after it closed. After a restart it can close sooner. | A batch that is already decided when the policy sees it is written at once. A first fix did so only for closed or stored batches, and left 2 of 787 unrecorded. |

**Tests.** Seen failing without the fixes: all of `DeferredChoiceRestartTest`, and in `WebhookTest`, `aQuestionOnAnOldBatchIsStoredAtOnce`, `aStoredQuestionStaysInTheFileWhileItsBatchIsInTheState`
and the second case of `aBatchThatClosesDuringTheReplayGoesToTheWebhook`.

**Reruns**, one each. With ten restarts, 0 of 1,227 were unrecorded. In the test of histories, with three restarts of that node, 0 of 2,163 were.

**Cost.** A node that defers sends its signer one request per batch, where it sent two a second. No format or protocol changed.

**Related.** [Two crashes that lost a late ballot](crash-loses-late-ballot.md).

**`not_awaiting` without a ballot**, from the same test, was not reproduced in three runs. Of 349 such results, 322 were for proposals that never got an entry.
For the other 27, no client had seen the proposal open before the request.

## Under rules version 4

Later checks still left answers unrecorded, 133 of 6,765 in one, and they were never traced. Their path is gone: [each process is asked again](policy-on-pages.md) about every proposal without a choice.

Three runs had 5 real processes, all on a webhook that answered 30% of the proposals up to 3 s later, and all of one node's up to 15 s later. They had 9 kills, 4 shutdowns, 6 pauses and 5 weight changes in all.
Of 148,000 answers on 29,600 proposals, each was in `export --ballots` and in `recorded_choice`, with the webhook's choice. No disk was lost in them.
`LateAnswersClusterTest` repeats this in small, and fails if the policy ignores the decided pages of the scan.
