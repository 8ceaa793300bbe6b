# A restart could lose a late ballot

**Found by** an independent model-run test of voting. One of four runs lost five late yes votes, after a restart and a boundary between the outcome and the batch's close.

**Causes.** Reading `StoredQuestions` showed two, and unit tests confirmed them. Which of them caused that run's loss, if either, is unknown.

| Cause | Fix |
| --- | --- |
| A batch's row was dropped once the replica asked the policy about the batch. That question omits a signed yes, and the replica queues no late record for a yes of an earlier epoch. | The row stays until its batch has closed. |
| A closed batch's position was dropped if the archive lacked its outcome. But the archive ends at the latest head, and a replayed state can be ahead of it. | The row waits for the next round, 5 s later. |

**Tests.** Seen failing without their fixes, in `JournalBatchesTest`: `anUnrecordedYesOfAnEarlierEpochIsCastIfItsBatchClosesAfterTheReplay` and `aClosedBatchWaitsUntilTheArchiveShowsItsOutcomes`.

**Real processes.** The loss was not reproduced: before the fix, 24 restarts at boundaries lost none of 7,200 late answers.

**Cost.** One read of such a batch's ballots when it closes. No format changed.
