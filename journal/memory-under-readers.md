# Readers do not exhaust a node's memory

**Suspected by** a model-run review of [an earlier run](reader-budget.md), which had 0.8 to 1.0 GB resident and no profile. One run did not reproduce it.

Four real nodes held 4,000 entries of 16,000 B. One node served 400 page readers and 800 event streams, for 40 s in each row, with a sample every 5 s.

| Readers | Resident, MiB | Committed heap at the end | Direct buffers and other native memory | Served |
| --- | --- | --- | --- | --- |
| None, after the writes | 605 | | | |
| One address | 614 to 704 | 336 | 53 | 8.2 GB |
| 99 addresses; half of the readers stall for 20 s | 606 to 744 | 366 | 174 | 6.2 GB |
| None, 12 s later | 606 | | | |

Readers added at most 139 MiB, which is about the limit of 128 MiB on unsent bytes. The rest is there without them: the least heap of 320 MiB, and by the JVM's
native memory tracking 80 of shared classes, 50 for the collector and 45 of code. No collection left more than 388 MiB of the 1 GiB heap, and none was a full one.
Most page requests got 429, as documented, and a proposal passed afterwards.
