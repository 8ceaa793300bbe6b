# `backup` cut a damaged backup short and reported success

Found by an independent model-run test of the storage fixes.

**Symptom.** With one damaged byte in the backup's last file and a source that was behind, 66 blocks became 6, and `audit` called them valid.

**Cause.** The writer repaired the last file as a torn tail before the new check of the older blocks ran.

**Fix.** It first reads every block that the last file's footer lists, and exits with 1 without a change if one is damaged.

**Test.** `StorageCommandsTest.backupNeverCutsItsLastFileBackToADamagedBlock`, which got exit code 0 without the fix.

**Cost.** A damaged last file is no longer copied again by itself. The message names the file to move away.
