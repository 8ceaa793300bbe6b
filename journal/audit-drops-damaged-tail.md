# An audit dropped the damaged tail of a backup

Found by an independent model-run test of storage.

**Symptom.** `audit` and `restore` called a truncated backup, or one with a flipped length, valid.

**Cause.** The reader allowed an incomplete last frame in any directory.

**Fix.** A frame that the footer lists is damaged. Only a data directory may end in an unsealed file.

**Test.** `auditAndRestoreRefuseADamagedTail` failed before the fix.

**Cost.** A truncated backup must be repeated, or moved to `segments/`, before it is restored. At first so did [a killed one](interrupted-backup.md).
