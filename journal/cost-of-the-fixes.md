# What the fixes of 0.3.0 cost together

`2ccc73b2` and `7cce3154` ran alternately, three times each, on one machine with 32 AMD EPYC cores:

```sh
bin/cirrane devnet up --dir net --nodes 8
bin/cirrane bench --dir net --rate 3000 --duration 40s --warmup 25s --votes independent --seed 7
```

| Run | Commit | p50, ms | p99, ms | Cores of the median node | Its memory, MB | CPU seconds lost to the host |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `2ccc73b2` | 83.9 | 135.1 | 0.80 | 592 | 391 |
| 2 | `7cce3154` | 73.0 | 108.4 | 0.82 | 601 | 254 |
| 3 | `2ccc73b2` | 69.1 | 88.7 | 0.77 | 589 | 80 |
| 4 | `7cce3154` | 61.6 | 78.3 | 0.64 | 603 | 8 |
| 5 | `2ccc73b2` | 60.4 | 77.1 | 0.58 | 591 | 0 |
| 6 | `7cce3154` | 61.4 | 78.6 | 0.64 | 598 | 0 |

Every run verified all 119,876 receipts. Other tenants of the host disturbed the first three runs, so the medians show no gain, although they look like one.
The undisturbed pair suggests 1 ms more latency and 11% more processor time. That is one pair, and the cause was not profiled.

A second series compared `2ccc73b2` with `a0e83548` in the same way, and no run lost more than 18 CPU seconds to the host:

| Run | Commit | p50, ms | p99, ms | Cores of the median node | Its memory, MB |
| --- | --- | --- | --- | --- | --- |
| 1 | `2ccc73b2` | 61.5 | 78.6 | 0.64 | 601 |
| 2 | `a0e83548` | 60.8 | 77.8 | 0.63 | 603 |
| 3 | `2ccc73b2` | 60.8 | 77.6 | 0.62 | 601 |
| 4 | `a0e83548` | 61.9 | 78.7 | 0.67 | 599 |
| 5 | `2ccc73b2` | 62.0 | 83.3 | 0.63 | 600 |
| 6 | `a0e83548` | 60.6 | 77.8 | 0.62 | 598 |

Every receipt verified. The differences are within the spread of the runs, so this series does not confirm the 11%.

A third series compared `2ccc73b2` with `02c77369`, which syncs twice per journal write and copies the last page of each log.
After the run above, each cluster was offered 12,000, 24,000 and 36,000 proposals per second (`--duration 10s --warmup 3s --timeout 20s`, seeds 8 to 10).
Each cell is the median of three runs, with their range.

| Offered per second | Figure | `2ccc73b2` | `02c77369` |
| --- | --- | --- | --- |
| 3,000 | p50, ms | 62.7 (61.8 to 63.1) | 64.0 (63.7 to 68.9) |
| 3,000 | p99, ms | 80.0 (78.6 to 80.3) | 82.0 (81.1 to 88.7) |
| 3,000 | Cores of the median node | 0.66 (0.64 to 0.67) | 0.75 (0.72 to 0.82) |
| 12,000 | p99, ms | 137 (127 to 206) | 130 (130 to 151) |
| 24,000 | Decisions per second | 21,905 (19,771 to 21,989) | 21,712 (21,683 to 22,162) |
| 36,000 | Decisions per second | 23,632 (19,835 to 24,961) | 23,167 (22,566 to 24,637) |

At 3,000 per second the fixes cost about 2 ms and 14% more processor time, both outside the spread. The highest rate is within it.
Every receipt verified up to 12,000 per second. The two higher rates overload both commits: up to 7% and 19% of the requests got no receipt within the timeout.

600 nodes were not measured, and neither was a disk with slower syncs, where the second sync costs more.

A last series compared `2ccc73b2` with `dbe599dc`, in which a vote waits for two syncs of the block log (3,000 per second, `--duration 20s --warmup 20s`, three alternating runs each).

| Figure | `2ccc73b2` | `dbe599dc` |
| --- | --- | --- |
| p50, ms | 63.6 (62.7 to 64.0) | 71.3 (66.8 to 76.9) |
| p99, ms | 81.2 (79.8 to 81.8) | 92.8 (87.6 to 98.8) |
| Cores of the median node | 0.70 (0.69 to 0.71) | 0.90 (0.78 to 0.95) |

Every receipt verified. All fixes together cost about 12 ms at p99 and 28% more processor time. The highest rate was not measured again.
