# An audit called a backfilling node damaged

Suspected by an independent model-run test of storage.

**Symptom.** `audit --data-dir` and `backup` reported an intact file as "damaged at offset".

**Cause.** Only the last file could be unsealed, but a backfill also appends to the file before its gap.

**Fix.** In a data directory that file may be unsealed too, so the commands name the missing heights and the backfill. They still exit with 1.

**Test.** `StorageCommandsTest.auditAndBackupReportABackfillAsMissingBlocks` failed before the fix. A real backfilling node gave the wrong
message with `2ccc73b2`, and the right one with the fix.

**Cost.** None.
