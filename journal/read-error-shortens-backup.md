# A read error shortened a backup

**Found by** a search for other cases of [a read error that destroys blocks](read-error-truncates-segment.md).

**Symptom.** A read of the staged copy of a backup's last file failed. A shorter file then replaced the original, and a pruned node could not have supplied the rest.

**Cause.** `ArchiveWriter` checked the original, and trusted the recovery of the copy.

**Fix.** It fails unless the recovered copy ends where the original does.

**Test.** `BackupReadErrorTest`, which injects EIO into a second JVM, failed without the fix.
