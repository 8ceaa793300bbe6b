# `backup` turned a damaged backup into a valid shorter one

**Found by** an independent model-run test of storage.

**Symptom.** The last 4 KiB of a backup were zeroed or cut off. The next `backup` read a node that was behind, and exited with 0. `restore` then accepted 4 of the 8 entries as valid.

**Cause.** `ArchiveWriter` took a last file without a footer for an interrupted write, cut it at the damage and sealed it. But only sealed files leave the staging directory.

**Fix.** It checks that file with the reader of `audit`, and refuses what that refuses. Sealing only after the source has replaced the lost blocks would not do,
since nothing tells how many a truncated file held.

**Cost.** An interrupted backup of an earlier release no longer resumes by itself; the changelog has the upgrade step. Neither does a copy of a node's `segments/` that is used as `--output`.

**Tests.** `StorageCommandsTest.backupNeverSealsAFileThatHasLostItsEnd`, seen failing without the fix. `backupIsIncrementalAndRestoreKeepsTheJournal` required the old behavior for a truncated file.
`theAcceptedPrefixOfATruncatedBackupStartsANewOne` replaces that step.
