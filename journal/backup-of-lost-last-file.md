# A backup succeeded without the node's newest file

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A stopped node had lost its newest segment file. `backup` exited with 0, and held 4,099 of 4,401 confirmed entries.

**Cause.** The last file that existed counted as the ledger's end.

**Fix.** The [copy of the last page](torn-block-page.md) names the newest synced file and its length. `backup` still copies the blocks that exist, and then exits with 1 if that file is missing or shorter.

**Test.** `StorageCommandsTest.backupReportsALostEndOfTheNewestFile`, seen failing without the fix.

**Cost.** One small read.

**Still open.** An independent model-run test of the fix showed that it covers only running and killed nodes. A clean stop deletes the copy, so the first case still fails
(`knownIssueABackupAfterACleanStopOmitsALostNewestFile`). The fix's test had written the copy by hand. Keeping the copy would change the recovery at a start, and was not tried.
