# A comparison of ballots turned a damaged old block into a stop

**Found by** a model-run review of the code, and reproduced on a disk store with one flipped bit. It was not run on real processes.

**Symptom.** The read threw the storage failure that stops the node, and makes its next start drop all later blocks.

**Cause.** `ChainConflicts` and `BallotClaims` read history through the call for blocks that the ledger state needs. A pruned or missing block was never fatal.

**Fix.** Such a read reports the block for repair, and the comparison repeats it every 100 ms. Skipping the block was rejected, since it can hold half of a proof.

**Tests.** `BallotArchiveTest.aComparisonOfBallotsWaitsForTheRepairOfADamagedBlock` and the damaged case of `ChainConflictTest` failed without the fix.
`neverOmitsTheBallotsOfADamagedBlock` expected the stop. It now expects a page that does not advance past the block.

**Cost.** The comparisons of later blocks waited for the repair, until [a later fix](damaged-block-hides-changed-choice.md).
