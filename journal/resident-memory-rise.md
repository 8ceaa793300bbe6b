# Resident memory rises slowly

**Found by** two soaks of an hour, in which it rose by up to 0.5 MiB a minute.

**Attempt.** `bin/soak` at `12280c12` on four nodes, at 100 proposals/s with bursts of 300, and with native memory tracking. In 89 minutes and 17 epochs, no proposal failed.

| Minute | 5 | 21 | 42 | 58 | 74 | 89 |
| --- | --- | --- | --- | --- | --- | --- |
| Resident MiB, median node | 550 | 563 | 576 | 578 | 589 | 580 |

From minute 10 to 90, one node's anonymous memory rose by 28 MB. Compiled code accounts for 15 MB, and the committed heap stayed at 324 MB.
The other 13 MB are outside the tracked memory, and less than the index's block cache.

**Result.** No leak was found: the median rose by 26 MiB in the first 42 minutes, and by 4 in the next 47. A leak of a few MiB an hour would not show in this run.
