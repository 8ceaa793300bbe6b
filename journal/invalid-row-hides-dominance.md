# An invalid row hid the warning of a dominant member

**Found by** an independent model-run test of clients, by reading. A file with a ban of an unknown node and an addition that gives a member a third of the weight caused no warning.

**Cause.** The governance changes of all rows were forecast as one atomic proposal, so one that did not apply discarded the others.

**Fix.** Each proposal applies on its own, in file order, as in a dry run.
A second test showed that a row which lowers the share again still hid the warning, although that row can be stale or rejected.
The warning and the dry run now also check each proposal alone.
A third test hid two rows that reach a third only together, which rules version 2 lets pass. So the proposals that favor each member are also applied without the others.
Merely summing their effects counted a node twice, and refused a harmless file (`countsTwoChangesOfOneNodeOnceForADominantMember`).
It also missed a row that applies only after another, such as a new member's second node (`warnsOfADominantMemberThroughARowThatNeedsAnEarlierOne`). Both tests were seen failing.

**Test.** `GovernanceCommandsTest.warnsOfADominantMemberIfAnotherRowIsInvalid` failed without the fix, and `warnsOfADominantMemberIfAStaleRowWouldLowerItsShare` with each earlier version.

**Cost.** Two snapshots per governance proposal of the file.
