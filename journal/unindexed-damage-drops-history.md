# A damaged block above the index dropped all later blocks

Found by an independent model-run review of storage.

**Symptom.** After an index rebuild, a store ended before its first damaged block, and never used its later blocks again.
With a different damaged block on each node, no node could serve them. A second damaged block in the same file destroyed them: the orphan held 19 of 173 blocks.
A crash takes the same path for the blocks that the index lacks. The upgrade from `2ccc73b2` rebuilds no index.

**Cause.** `SegmentLog.recover` moved those blocks to `*.orphan`, which nothing read. It overwrote an earlier orphan, and truncated the file before the copy was synced.

**Fix.** An orphan gets an unused name, and is synced before the truncation. Each start executes the orphaned blocks that continue its chain.
A running node does so when a peer has no next block for it: `ChainSync` verifies and commits them like a peer's segment.
Before that, four real nodes with different damage stayed halted until a second restart.

**Damage between two heads.** A node supplied a block only with the intact blocks up to the next head, and heads are up to 64 blocks apart in a compacted file.
If every node had damage between the same two heads, none could pass it. Now a node whose tip has not moved for 10 s finds the next head in its orphans, and asks peers for each
missing block below it, from their ledgers or their orphans. The child's parent hash authenticates the answer, and `ChainSync` verifies the whole chain as before.
The fetched blocks stay in memory, at most 64 MB. Writing them as an orphan was rejected: the scrubber trusts an orphan's entries, which nothing authenticates here.

**Test.** `ScatteredDamageTest.aStartExecutesTheBlocksAfterAFilledHole`, `aSecondHoleInAFileDestroysNoIntactBlock` and `DamagedDiskTest.runningNodesExecuteTheirOrphanedBlocks` failed without the fix.
So did `fetchesABlockThatDamageSeparatesFromItsHead` and, on four real nodes, `nodesExchangeBlocksThatDamageSeparatesFromTheirHead`.

`runningNodesExecuteTheirOrphanedBlocks` halted in one run. By its log, a sixth block was notarized while the nodes stopped, and no ledger held it. The test then deleted every block log,
and so every copy of that block. It now drops only the blocks that every ledger holds, which include the damaged ones.

**Cost.** That start takes as long as a rebuild of those blocks, and stores them a second time until the orphans are deleted.
