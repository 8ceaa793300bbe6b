# A damaged block above the index dropped all later blocks

Found by an independent model-run review of storage.

**Symptom.** After an index rebuild, a store ended before its first damaged block, and never used its later blocks again.
With a different damaged block on each node, no node could serve them. A second damaged block in the same file destroyed them: the orphan held 19 of 173 blocks.
A crash takes the same path for the blocks that the index lacks. The upgrade from `2ccc73b2` rebuilds no index.

**Cause.** `SegmentLog.recover` moved those blocks to `*.orphan`, which nothing read. It overwrote an earlier orphan, and truncated the file before the copy was synced.

**Fix.** An orphan gets an unused name, and is synced before the truncation. Each start executes the orphaned blocks that continue its chain.
A running node does so when a peer has no next block for it: `ChainSync` verifies and commits them like a peer's segment.
Before that, four real nodes with different damage stayed halted until a second restart.

**Open.** A node supplies a block only with the intact blocks up to the next head. If every node has damage between the same two heads, none can pass it.
Heads are up to 64 blocks apart in a compacted file. A fix needs a request for single blocks above the finalized height, which the protocol lacks.

**Test.** `ScatteredDamageTest.aStartExecutesTheBlocksAfterAFilledHole`, `aSecondHoleInAFileDestroysNoIntactBlock` and `DamagedDiskTest.runningNodesExecuteTheirOrphanedBlocks` failed without the fix.
`knownIssueNoNodeSuppliesABlockThatDamageSeparatesFromItsHead` shows the open part.

**Cost.** That start takes as long as a rebuild of those blocks, and stores them a second time until the orphans are deleted.
