# Retired keys could forge a backfill

**Found by** an independent model-run test of [the fix for retired keys](retired-keys-halt-nodes.md), on real processes.

**Symptom.** A node installed a true checkpoint, and then stored blocks that retired keys had forged for epoch 0. It exited with "two blocks are final" at the next
honest segment, and at every start.

**Cause.** The backfill ran forward and authenticated a segment with the keys of its epoch. Nothing linked the segment to the checkpoint before it was stored.
A repair had the same mistake for a block whose child was damaged or not yet backfilled. Both also accepted a true boundary block under a forged tail head.

**Fix.** The backfill first [links the headers down from the checkpoint](../docs/internals/fast-sync.md#backfill). A repair accepts a block of a closed epoch only by
its child's hash, and both require that a tail head repeats its boundary block. At first that left damage across two files for a second scrub, which
`scrubRepairsFlippedTruncatedAndDeletedSegments` caught, so the scrubber now repairs such files from the last one down.

| Rejected option | Reason |
| --- | --- |
| Treat the mismatch as a false segment | The node would keep running, and serve the forged history. |
| A consistency proof for each segment | It pins the entries, but a forged block without entries passes. |

**Tests.** These failed with the checks removed: `CheckpointTest.backfillRefusesForgedBlocksOfAClosedEpoch` and `backfillRefusesAGenuineBoundaryBlockWithAForgedHead`,
`LedgerSyncTest.backfillsPastASegmentThatRetiredKeysSigned`, and `StorageMaintenanceTest.repairRefusesABlockThatOnlyRetiredKeysProve`.

**Real processes**, one run. The faulty peer relayed the true headers and then served its forged blocks. The node refused them, and completed its 1,594 blocks.

**Cost.** The sync channel has a new request. A backfill fetches each header up to twice, and its peer reads the whole block for each. The first block is
stored only after a pass over all headers. The added time was not measured. A damaged block just before the gap waits for the next backfilled one.
