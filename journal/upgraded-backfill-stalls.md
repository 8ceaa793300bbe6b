# A backfill of an earlier release stalled at its last anchor

**Found by** an independent model-run test of [the fix for forged backfills](retired-keys-poison-backfill.md), on real processes. A regression of that fix.

**Symptom.** A node was upgraded during a backfill of 17,079 blocks. It stopped at 16,384 until a restart, and called honest segments false.

**Cause.** Such a backfill has no stored anchor, and starts at the node's finalized block. That hash was only in memory, which drops it at the next anchor.

**Fix.** The starting hash is stored as an anchor.

**Test.** `CheckpointTest.continuesABackfillOfAnEarlierReleasePastItsHighestRegularAnchor` failed without the fix.

**Real processes**, one run. The upgraded node completed its 17,103 blocks, and their audit succeeded.

**Cost.** One row is written at each start with a gap.
