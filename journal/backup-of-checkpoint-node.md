# A backup of a node that had only a checkpoint succeeded with no blocks

**Found by** an independent model-run test of the operator's tools, on real processes.

**Symptom.** `backup`, `audit` and `export` exited with 0 and covered none of the node's 4,504 entries.

**Cause.** They read no index, and see a gap only by a later segment file. None existed until the first block after the checkpoint.

**Fix.** The node creates and syncs that file when it installs a checkpoint, and at each start with a gap.

**Test.** `StorageMaintenanceTest.aBackupAndAnAuditDetectTheGapBeforeACheckpointAtTheTip` failed without the fix, with and without backfilled blocks.

**Real processes**, one run. All three commands exited with 1 and named the missing blocks.

**Limit.** After a crash between the checkpoint's write and the file's creation, the file is missing until the next start. By reading, a backup then equals one from just before
the checkpoint, and the node has neither voted on that state nor served it.
