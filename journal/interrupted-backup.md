# A killed backup made the previous one unrestorable

Suspected by an independent model-run test of storage.

**Symptom.** While `backup` ran, and after it was killed, `restore` refused the backup as truncated. If the node's disk was lost, the run could not be repeated.

**Cause.** The writer removed the footer of the last file to extend it in place, and [an earlier fix](audit-drops-damaged-tail.md) had made readers require it.

**Fix.** It extends a copy in `staging.tmp/`, and renames that over the original once it is sealed and synced. A copy with a failed write is discarded.
A new file for each run was rejected, since frequent backups would leave thousands of small files.

**Test.** `AuditorTest.anInterruptedBackupKeepsItsEarlierBlocksRestorable` failed before the fix. A real `backup` that was killed
right after it unsealed its copy left all 9,844 blocks restorable.

**Cost.** Each run copies up to 64 MB more and needs that much free space. A killed run loses its progress in the current file.
