# `backup` gave two conflicting remedies

**Found by** a model-run review of the backup fixes.

**Symptom.** For a destination whose last file was truncated, one error said both to move all files to `segments/` and to move that file away.
After the first step, `backup` refuses the directory.

**Cause.** The writer appended its remedy to the one that `audit` and `restore` give.

**Fix.** `backup` names only its own.

**Test.** `StorageCommandsTest.backupResumesAfterItsOneRemedyForATruncatedFile`, seen failing without the fix.
