# A million open proposals of 16 KiB fit the state machine's heap

**Suspected by** a model-run review of [open-proposals.md](open-proposals.md), which had not run that case.

`BacklogBenchmark` ran once with `-Dbacklog.valueBytes=16384 -Dtest.maxHeap=1g`: 990,000 proposals in 7,920 blocks, on real storage.

| Step | CPU | Growth of the block log | Live heap after it |
| --- | --- | --- | --- |
| Opening the backlog | 120 s | 16.4 GB | 76 MB |
| Loading the state | 6.5 s | | 84 MB |
| Deciding 100 other batches (0.57 s without the backlog) | 0.63 s | 8.6 MB | 76 MB |
| 256 withdrawals in random batches | 0.18 s | 68 KB | 76 MB |
| An epoch change | 0.27 s | 1 KB | 77 MB |

That refutes the suspicion for the state machine and its storage.

Four real nodes with the default heap of 1 GB then ran once at `624828cc`, with 200,000 such proposals (3.3 GB each); the disk had no room for a million.
One node missed the second half, another was killed, and a weight change carried the backlog over. Resident memory stayed between 0.58 and 0.75 GB.
A reloaded policy then closed all of them in under three minutes, at up to 1.5 GB resident. No node exited.

The disk holds one copy of the backlog, which retention cannot prune before its outcomes, at most 30 days later. The members' byte budgets limit how fast it grows.
They also limit the rate of new keys, whose total has no bound.
