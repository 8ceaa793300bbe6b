# A damaged startup cache crashed every command

**Problem.** The launcher renamed a new AOT cache without a sync, and the JVM maps it without a check. With zeros in its second half, as after a power loss, each command crashed until someone deleted the file.

| Option | Result |
| --- | --- |
| Sync before the rename | It prevents this cause, but detects no other |
| Delete the cache after a crash, and run again | The command may have acted already, and damage need not crash |
| Sync, and compare a `cksum` before each use (chosen) | A mismatch trains again. In a read-only directory the command runs without the cache. |

Only the cache that the command uses is read, and for a node also its class list. `cksum` took 8 ms for the 33 MB cache of `verify` and 25 ms for the 107 MB one of the other commands, from the page cache, in one run each.

**Test.** `LauncherTest.replacesADamagedCacheBeforeItsUse`.
