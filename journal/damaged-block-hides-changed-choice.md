# A damaged block hid a changed choice

**Found by** a model-run review of the code, and reproduced on a disk store with one flipped bit. It was not run on real processes.

**Symptom.** The search ended as usual although the block of the opening, the ballot, the decision or the late record was damaged. The queue then
dropped the block, so the repair changed nothing. `ChainConflicts` had the opposite fault: it compared no later block until the repair.

**Cause.** `DiskChainHistory` took a damaged block for a pruned one, and both queues had a single position.

**Fix.** The read throws `DamagedBlockException`. The block stays queued and is searched again, while later blocks go ahead. A block whose evidence awaits
its entry takes the same path. The stored cursor of `ChainConflicts` stays at its first postponed block.

**Tests.** Seen failing without the fix: `DiskChoiceConflictTest.aSearchFailsUntilADamagedBlockIsRepaired` and `ChainConflictTest.aDamagedBlockDelaysNoLaterComparison`.
`theCursorStaysBeforeADamagedBlock` and `ChangedChoiceTest.aDamagedBlockIsSearchedAfterItsRepairAndDelaysNoOther` cover the repeated searches.

**Cost.** Until the repair, a restart repeats the comparisons after the cursor. `ChainConflicts` postpones at most 65,536 blocks, and then waits.
