# A kill undoes a finished backfill

**Found by** an independent model-run test of the storage fixes. Four nodes with retention got new disks in turn, each after the last had finished its backfill.
All were then killed, and 42 blocks were on no node.

**Cause.** A start drops the backfilled blocks that the index lacks. A node was ready as soon as the gap had closed in memory, and only an archive's confirmation to a peer synced the index.

**Fix.** The write that closes the gap is synced before any reader sees it. That replaces the flag for confirmations.

**Test.** `StorageMaintenanceTest.keepsAFinishedBackfillInACrash` failed before.

**Cost.** One sync per backfill, during which commits wait.
