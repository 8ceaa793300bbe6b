# A second checkpoint after a kill stopped every start

**Found by** model-run fault tests of the core and of boards. A node finished a backfill, was killed before the index's next sync (up to 4 minutes under load), and later took another checkpoint.
It then exited 0.3 s after every start with "the finalized Block is invalid".

**Cause.** The write that closes the gap is synced, and the deletion of the backfill's state follows it without a sync. The next start imported the checkpoint before it repeated that deletion.
The import keeps the oldest state, so it kept the obsolete one, which is below the gap. The store ignored the state changes of blocks that it already had, so the second block ran on stale rows.

**Options.**

| Option | Result |
| --- | --- |
| Sync the deletion | A kill between the two syncs leaves the same state |
| Put the deletion into the closing write | Correct for new writes, but a node that the released version has left between the two writes still fails |
| Repeat the deletion before every decision that depends on it | Chosen: it covers both |

**Fix.** An import and the opening of a backfill first end a complete backfill. The store writes the state changes of a block that it already holds, so a node in the loop executes the stored range again and continues.

**Cost.** Two reads of the index per checkpoint. A node that was in the loop downloads the blocks between its two checkpoints once more.

**Tests.** `CheckpointCrashTest`: both cases, and random sequences of checkpoints, backfills, prunes and crashes (`-Dcirrane.seedCount`). Without the fix, both cases and two of three seeds fail.
