# A token voted on proposals that were reserved for the board

**Found by** a model-run test of boards, in two ways.

| Way | Cause | Fix |
| --- | --- | --- |
| The board's rule misspells a type, so a ban awaits the corrected file. An atomic proposal adds a change that another rule leaves to the operator. | One flag meant both "is not held" and "tokens cannot vote". Combining two verdicts needs AND for the first and OR for the second. | `Verdict.mayBeReserved` is a second flag. The roundings of an inexact number lost it in the same way. |
| A weight change passes while the node is down. The rule `value > current_value` then reads the new weight and is false. | The verdict became `manual`, since it read the state after the outcome | If a rule at or before the last board rule reads such state, the verdict is `board`, as for a rule that fails there |

Refusing all tokens while any type is unknown would also close the first way, but would block the ballots that a correct rule leaves to the operator. It was not built.

**Cost.** Such a late ballot needs the board even if the rule would have been false before the outcome. A policy without a board does no further work.

**Tests.** `PolicyChangeTest.aTokenCannotVoteIfAnyChangeAwaitsTheCorrectedFile`, `aTokenCannotVoteLateIfTheOutcomeHidesARuleForTheBoard`.
