# A torn sector damages synced records of the signing journal

**Suspected by** a model-run review of the journal. It is reproduced, and open.

**Symptom.** Four real nodes were killed, and in each journal the 512 B sector that the next append would write was overwritten.
With zeros or with random bytes, all four had no usable journal and asked for a forced recovery. Without the damage they became ready.
If the zeroed sector starts in the last synced line, that line looks like a torn tail and is dropped without a warning. That is a rollback, and counts toward the fault bound.

**Cause.** An append rewrites the sector that holds the end of the previous line. It takes a disk that leaves a sector neither old nor new,
which breaks the assumption that a completed `fsync` survives.

| Attempt | Result |
| --- | --- |
| Start each line in a new sector | Not built. It needs a new format: a line has an odd length, and a gap reads as corruption. It would end the rollback, but a scrambled last sector would still look like a damaged synced line. |
| Replace the whole file at each append | Not built. The journal grows with the open batches, and each vote would write all of it. |
| Append to two copies in turn, and publish each through a hard link and a rename | A prototype ran, without fault tests. It never writes the published file, but each vote also waits for a sync of the directory. |

Six nodes on one loaded machine and one disk, `bench --rate 300 --warmup 6s --duration 12s`, alternating:

| p50 / p99, ms | First pair | Second pair |
| --- | --- | --- |
| Present journal | 58 / 89 | 86 / 168 |
| Two copies | 68 / 122 | 80 / 249 |

The prototype was not adopted. These figures are noisy, but 600 nodes at a low load have only 17 ms to spare against their required p99, and could not be measured.
It also needs hard links, and adds files to the data directory.

**Test.** `FileSigningJournalTest.knownIssueATornSectorDropsSyncedRecords`.
