# Retired keys can forge a backfill (open)

Found by an independent model-run test of [the fix for retired keys](retired-keys-halt-nodes.md), on real processes.

**Symptom.** A node installed a true checkpoint, and then stored blocks that retired keys had forged for epoch 0. It exited with "two blocks are final" at the next
honest segment, and at every start.

**Cause.** The backfill runs forward and authenticates a segment with the keys of its epoch. Nothing links the segment to the checkpoint before it is stored.

**Why it is open.** No fix has been attempted yet. These were considered:

| Option | Assessment |
| --- | --- |
| Treat the mismatch as a false segment | The node would keep running, and serve the forged history. |
| A consistency proof for each segment | It pins the entries, but a forged block without entries passes. |
| First link the headers back from the checkpoint, and store a hash for each few thousand blocks | It would work. It needs a request for headers, a stored cursor and a second pass over the gap. |

**Remedy.** Move the node's `segments/` and `index/` away, and restore a backup.

**Test.** `CheckpointTest.knownIssueABackfillStoresForgedBlocksOfAClosedEpoch`.
