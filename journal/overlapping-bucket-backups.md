# Overlapping backups destroyed a bucket's backup

**Found by** model-run tests of the operator's tools. Two runs of `backup` to one URL both exited with 0. The slow one replaced the last object by its shorter version, which left a hole or dropped the newest blocks.

**Cause.** The lock was in a private temporary directory, and the last object was replaced without a condition.

**Options.**

| Option | Result |
| --- | --- |
| `If-Match` with the object's ETag | Safe only where the server enforces it. The test server, `rclone serve s3`, runs without ETags. |
| A lock object with a lease | A delayed upload can arrive after its lease |
| Names with both heights, and deletion of the shorter version | Needs the right to delete, which protected backups withhold, and breaks a running reader |
| Names with both heights, and one new object per run | Hourly runs give 8,760 objects a year, and each run reads all |
| The same, but a last object under 1 MiB is extended under a new name | Chosen |

**Fix.** An object's name determines its blocks, so no write can remove one, on any server. Every object starts at or before the end of one that its writer has read, so there is no hole.
A listing omits the ranges that another includes, and the reader already changed files at an overlap. Objects with the earlier names are read as before, and are not rewritten.

A model-run test of that fix found two faults. The previous release can extend its object over a newer range, and a reader then ended with the range; the listing now reads the footers of the objects that can overlap one.
Two nodes store the same blocks with other heads, so the slower of two runs reported damage; it now compares the blocks, and requires the last head.

**Cost.** Up to 1 MiB of redundant bytes per run. A run used to upload up to 64 MB again, also without a new block. Earlier releases do not see the new objects.

**Tests.** `ConcurrentBackupTest`; the cases of overlap, of an extended object and of another node's object fail without their fixes.
