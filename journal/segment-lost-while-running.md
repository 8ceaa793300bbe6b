# A running node did not notice a deleted segment file

**Found by** an independent model-run test of [the fix for lost segments](lost-segments-stay-ready.md).

**Symptom.** An old file was deleted on one running node every 25 s. All stayed ready, until none had the receipt of a confirmed decision.

**Cause.** After the start, only a failed read led to the check of the files.

**Fix.** The check runs every 10 s.

**Cost.** Each check reads the footer of every file. Not measured.

**Test.** `StorageMaintenanceTest.aRunningNodeFetchesADeletedFileWithoutAFailedRead`, seen failing without the fix.
