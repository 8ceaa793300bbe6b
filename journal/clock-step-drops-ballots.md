# A fast clock dropped a node's choices for good

Found by an independent model-run test of voting. After its clock was corrected, a node never voted on the proposals that were open.

**Cause.** A choice was discarded if its deadline was before the local wall clock, and the policy was not asked again.

**Failed attempt.** Comparing with block time alone broke `DeadlineTest`: nodes that return after the deadline cast ballots.

**Fix.** The wall clock only postpones a choice, which each maintenance step checks again. Block time discards it. A manual vote on an
open proposal and a late record are checked against block time too.

**Test.** Seen failing without the fix: `DeadlineTest.aNodeCastsItsChoiceOnceItsFastClockIsCorrected`.

**Cost.** A node can record a late ballot just after the deadline, which readers ignore. Speed was not measured.
