# A backup did not sync the directories that it created

**Found by** a model-run check of an untested suspicion: that a power loss during `backup` leaves a hole.

**The suspicion is refuted.** Under `strace`, a real `backup` wrote only to its staged file, synced it, renamed it, and synced the directory.
Each of its six `fsync` calls was then failed with `EIO`, and in another run met with SIGKILL. None of the 12 runs reported success, `restore` gave
the old 15 blocks or the new 24 each time, and a repeated `backup` gave 24. The backup had one file; the code publishes each file in that way before it starts the next.
No power was cut. `WriteQueueTest.failsEverySyncAfterAFailedSync` covers a node's failed sync.

**Symptom.** The trace showed another fault. With `--output x/y/z`, the command created three directories and synced the entry of only the last.
A power loss after its success could drop the whole backup, on a file system that does not order such writes.

**Fix.** `ArchiveWriter` creates them with `DurableFiles.createDirectories`. The data directory, keys and receipts already did.

**Test.** `AuditorTest.aBackupSyncsEveryDirectoryThatItCreates` failed before the fix.

**Cost.** One sync for each new directory.
