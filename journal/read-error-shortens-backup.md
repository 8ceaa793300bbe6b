# A read error shortened a backup

**Found by** a search for other cases of [a read error that destroys blocks](read-error-truncates-segment.md).

**Symptom.** A read of the staged copy of a backup's last file failed. A shorter file then replaced the original, and a pruned node could not have supplied the rest.

**Cause.** `ArchiveWriter` checked the original, and trusted the recovery of the copy.

**Fix.** It fails unless the recovered copy ends where the original does.

**Test.** `BackupReadErrorTest`, which injects EIO into a second JVM, failed without the fix.

## In the source

Two more faults were suspected by reading, and `BackupReadErrorTest` showed both before their fixes.

| Fault | Fix |
| --- | --- |
| A read error that ended during the search for the last head hid that head. The backup had 32 of 33 blocks, and succeeded. | The search fails if it cannot read a whole file. |
| A repair that splits a file writes the second part first. If it then failed, `backup` and `audit` refused the overlap. | The reader leaves a file at the next file's first height, if its footer lists more records. The node's own reads already did. |
