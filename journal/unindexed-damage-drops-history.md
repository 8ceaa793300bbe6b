# A damaged block above the index dropped all later blocks

Found by an independent model-run review of storage.

**Symptom.** After an index rebuild, a store ended before its first damaged block, and never used its later blocks again.
With a different damaged block on each node, no node could serve them. A second damaged block in the same file destroyed them: the orphan held 19 of 173 blocks.
A crash takes the same path for the blocks that the index lacks. The upgrade from `2ccc73b2` rebuilds no index.

**Cause.** `SegmentLog.recover` moved those blocks to `*.orphan`, which nothing read. It overwrote an earlier orphan, and truncated the file before the copy was synced.

**Fix.** An orphan gets an unused name, and is synced before the truncation. Each start executes the orphaned blocks that continue its chain.

**Open.** A running node reads no orphan. If no peer holds the later blocks, the nodes must restart once they have reached the same height.
Serving orphans to peers would not suffice, since `BlockServer.serveChain` refuses heights above the finalized one.
`ChainSync.onResponse` could read them when a peer has no segment; that has not been tried.

**Test.** `ScatteredDamageTest.aStartExecutesTheBlocksAfterAFilledHole` and `aSecondHoleInAFileDestroysNoIntactBlock` failed without the fix.
`knownIssueARunningNodeReadsNoOrphanedBlock` shows the open part.

**Cost.** That start takes as long as a rebuild of those blocks, and stores them a second time until the orphans are deleted.
