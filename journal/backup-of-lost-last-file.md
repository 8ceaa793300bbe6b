# A backup succeeded without the node's newest file

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A stopped node had lost its newest segment file. `backup` exited with 0, and held 4,099 of 4,401 confirmed entries.

**Cause.** The last file that existed counted as the ledger's end.

**Fix.** The [copy of the last page](torn-block-page.md) names the newest synced file and its length. `backup` still copies the blocks that exist, and then exits with 1 if that file is missing or shorter.

**Test.** `StorageCommandsTest.backupReportsALostEndOfTheNewestFile`, seen failing without the fix.

**Cost.** One small read.

**After a clean stop.** An independent model-run test showed that this covered only running and killed nodes, since a clean stop deletes the copy. The fix's test had written the copy by hand.
A clean stop now writes `segments/synced-height`, which `backup` checks too. It holds a height and not a length, because a repair or a compaction changes lengths. So no start
needs to delete it, and it stays while a node still lacks the lost blocks. `LedgerRecoveryTest.aLostNewestFileIsReportedUntilTheNodeHasItsBlocksAgain` was seen failing without it.
A directory that 0.3.0 stopped cleanly has no marker until its next stop.

**The other readers.** On four real nodes, `export` and `audit` of a truncated data directory exited with 0 and gave 2,105 of 3,140 entries. Both now make the same check.
`restore` and `extract` do not: they are the way to use what remains, a restored node fetches the rest, and an extracted proof is valid for any prefix.
`StorageCommandsTest.auditAndExportReportALostNewestFileWhileRestoreKeepsThePrefix` was seen failing without it.
