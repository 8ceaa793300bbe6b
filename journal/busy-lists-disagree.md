# `keys` failed on honest nodes while scheduled values came into force

**Found by** an independent model-run test of [the confirmation of lists](unproved-lists.md).

**Symptom.** With three honest URLs and effective times 100 ms apart, `keys` exited with 3: "no two nodes agree".

**Cause.** Only a version that was committed during the call excused a difference, not an older one whose time came between two answers. Schedules had the same fault.

**Fix.** A page may show in force what the other shows as `latest`, if its effective time lies within the call and no entry has cancelled it.
A schedule may lack first versions whose times lie within the call.

**Tests.** The two `ComeIntoForceBetweenAllAnswers` tests of `ConfirmedListsTest` failed without the fix. `KeyListRulesTest` checks that no other time is excused.

**A second delay.** On a loaded machine, before and after that fix, `propose` with one paused node of three printed "no check for cancelled values" in 4 of 4 runs. The head that explains a difference
waited for every node, for three quarters of the check's remaining time. It now takes the newer head of two nodes, since a list tolerates only one faulty node anyway.
`comparesPagesWithoutTheHeadOfAThirdNode` checks that.

**Cost.** The client's clock decides what lies within the call, so the excuse fails if that clock is wrong by more than the call's duration, or is behind by more than the time between two answers.

**Still open.** A row names no version between the one in force and the highest. If such a version comes into force, the earlier page cannot confirm it, and its entry
would not prove that it is not cancelled (`knownIssueHonestPagesDisagreeIfAVersionBelowTheHighestComesIntoForce`). Such a row also blocks the excuse of another key's entry that could have set it.

## Under rules version 4

No two pages are compared, and no client clock selects a version: one node [proves](proved-reads.md) the list at its head's time, and first waits for a block if a version has come due since. Both open cases are closed:
`ProvedReadCommandsTest.anIdleLedgerWritesABlockForAReaderAndForADueValue` and `theLedgersTimeSelectsTheVersionIfTheClientsClockIsBehind`. A clock that is wrong by more than the maximum age gets a refusal with both times.
