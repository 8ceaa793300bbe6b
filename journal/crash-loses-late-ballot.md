# Two crashes lost a late ballot

**Found by** a model's reading of [the fixes for unrecorded answers](unrecorded-webhook-answers.md).

| Case | Shown |
| --- | --- |
| The process ends between the commit that closes a batch and the write of `policy-questions` | With five processes, where a failed write stopped the node. Its webhook's no was never recorded. |
| A process stores a later epoch and ends before it signs its unrecorded yes again. The batch closes before the next one is ready. | In a unit test |

**Cause.** A start took over only the batches of the stored state, and assumed that a yes of an earlier epoch was recorded. The journal could also release a sheet before the row was written.

**Fix.** The journal keeps a sheet until the policy has stored its questions. Every start lists the unanswered and dissenting positions of the journal's closed batches, and the yes choices on
earlier epochs' batches that the tallies lack. Each gets the usual checks against the journal and the chain.

**Tests.** Seen failing without the fix, in `JournalBatchesTest`: `aCrashJustAfterABatchHasClosedLosesNoDissentAndNoQuestion`,
`anUnrecordedYesOfAnEarlierEpochIsCastIfItsBatchClosesDuringTheReplay` and `aSheetIsNeededUntilItsQuestionsAreStored`. One rerun of the first case passed.

**Cost.** After a start, one read of a batch's ballots per listed position, on the policy thread. After a stop just behind a boundary, that covers the decisions of up to 10 s and the open proposals.
In one run with five nodes and 30,000 decisions before the boundary, the policy thread used 6 s of CPU in the first 15 s, and webhook ballots took under 0.3 s.
Larger clusters were not measured. No format changed.

**Related.** That fix left out [a yes on a closed batch](crash-loses-late-yes.md).
