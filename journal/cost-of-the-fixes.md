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

The highest rate and 600 nodes were not measured.
