# A request for one block could read 8,192

**Found by** a model-run review of [truncated segments](long-run-without-heads.md).

**Symptom.** Inside a long run without heads, one segment took 136 to 362 ms to read from a disk store, in five reads of empty blocks on a loaded machine.
By the code, one `RowsRequest` could name thousands of such blocks, and so hold the sync server for minutes. That was not run.

**Cause.** The checkpoint export and the status reply read a whole segment, and used only its first block.

**Fix.** They read that block alone.

**Test.** `CheckpointTest.exportReadsABlockWithoutItsChainSegment` failed without the fix.

**Not changed.** A request for such a segment, and a comparison of chains there, still read the blocks whose headers they need, because a stored
header lacks its body hash. The sync server charges that time, the block server runs two reads at most, and comparisons are paced.
