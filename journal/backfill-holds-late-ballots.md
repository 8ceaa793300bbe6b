# A node that started from a checkpoint held late ballots

**Found by** a model-run test that wiped a node during 15,000 proposals on 100 keys, under a rule that reads `current_value`. The node started from a checkpoint, and never cast 740 to 850 late ballots.

**Cause.** A late ballot is judged by the [value before the outcome](late-ballot-reads-later-state.md). If the block of that value awaited the backfill, the rules gave `manual`,
as for pruned history. That verdict became a durable hold, although the value arrived seconds later.

| Option | Verdict |
| --- | --- |
| Judge no decided page until the backfill has ended | Not built. It delays ballots that read no value, perhaps beyond their deadlines. |
| Retry whenever history is unavailable | Not built. Pruned history never returns, so its pages would be loaded until their deadlines. |
| **Retry while the store has a gap, or the block is damaged** | Chosen. The position stays with the rules, like one whose own block is unreadable. |

The same applies to the policy at the opening, and to a request for the webhook. A page stays in memory while the webhook has to answer one of its positions, so that the retries lose no answer.

A model's reading of that fix found three more faults, and a test reproduced each.

| Fault | Fix | Test |
| --- | --- | --- |
| A manual vote during the gap stored a hold for the board, by a rule that had failed for lack of the value | It stores none. If the vote would be reserved, the answer is `unavailable`. | `PolicyChangeTest.aManualVoteDuringTheBackfillLeavesNoHold` |
| The retry removed the page with its queued costly positions, so they got no ballot until the backfill ended | The page stays while it has any | `CostlyRulesTest.costlyLateBallotsAreCastWhileAnotherPositionAwaitsTheBackfill` |
| Each task of costly positions scheduled a retry of its own: 35 evaluations in 22 s instead of 15 | A page has one retry at a time | `aPageWithCostlyPositionsHasOneRetryAtATime` |

**Cost.** Such a position is evaluated again about every 5 s, as background work, until the history arrives or its deadline passes.

**Tests.** `PolicyChangeTest.aLateBallotThatReadsAnEarlierValueIsCastAfterTheBackfill`, `WebhookTest.aRetryThatNeedsAnEarlierValueIsSentAfterTheBackfill`.
