# More ways for a torn page to destroy synced blocks

**Found by** reading the fix for [the torn block page](torn-block-page.md). Each was shown on the store's files. An independent model-run test of storage showed the third on four real nodes:
a torn first write of the start left all at ledger size 0. With the fix, they kept all 1,501 entries in one run of one.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A synced block of a backfill was unreadable | Only the tip's last page was copied | The backfill has its own copies |
| The ledger opened at height 0, not 3, 4 or 5 | Appends continue during a sync, so a page and its only copy can tear together | Syncs alternate between two files |
| A start after a crash overwrote 17 KB of synced blocks | It wrote all unindexed blocks again, in case an earlier sync had failed | It writes only those after the newest page copy |
| An index rebuild wrote to sealed files | It removed each footer and wrote it again | An intact, synced footer stays. The last page is copied before any truncation. |

Without a page copy, a start cannot tell which unindexed blocks are synced, so it replaces the last two files through a rename. A first attempt did that after
every crash, but then a restart after a full disk needed 64 MiB of free space.

**Cost.** A backfill syncs once more per sync. An index rebuild after a clean stop, and the first start after a crash of an earlier release, need free space for one segment. Not measured.

**Tests**, in that order, all seen failing without the fix: `StorageMaintenanceTest.aTornAppendLosesNoBackfilledBlock`, and in `LedgerRecoveryTest`
`aTornAppendDuringATornPageCopyLosesNoSyncedBlock`, `aStartAfterACrashWritesOnlyTheUnsyncedBlocksAgain` and `anIndexRebuildOverwritesNoSyncedBlock`.
None tears a truncation or a footer during a start. By the code, a crash between a repair's seal and the next block still makes the start overwrite the blocks of the last sync, of which peers have copies.
