# An invalid row hid the warning of a dominant member

**Found by** an independent model-run test of clients, by reading. A file with a ban of an unknown node and an addition that gives a member a third of the weight caused no warning.

**Cause.** The governance changes of all rows were forecast as one atomic proposal, so one that did not apply discarded the others.

**Fix.** Each proposal applies on its own, in file order, as in a dry run.

**Test.** `GovernanceCommandsTest.warnsOfADominantMemberIfAnotherRowIsInvalid` failed without the fix.

**Cost.** One snapshot per governance proposal of the file.
