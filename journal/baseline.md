# Baseline

Commit `f950213` is the baseline: in a fresh clone `bin/cirrane demo` and `bin/test` passed, including the tests that
kill the leader and all nodes under load, change each field of a receipt, and vote exactly at a threshold. It sends
blocks directly. It is not the first commit that ran: it already has the first storage and inlining changes.

## Method

64 nodes (top weights 9%, 7% and 6%) and the generator shared one otherwise idle AMD EPYC virtual machine with 32 vCPUs,
with TLS, fsync and all signature checks. The baseline and `9572584` alternated, three runs each, each on a new network
with that commit's defaults and with new seeds. A run was this sequence, in which the first two steps warm the nodes:

```sh
cirrane devnet up --dir net --weights cooperative-64.csv
cirrane bench --dir net --warmup 5s --rate R --duration D --timeout T --votes V --proposals-per-signature N --seed S
```

| Step | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| R | 500 | 1,000 | 1,000 | 1,500 or 2,400 | 3,000 | 3,000 | 6,000 |
| D, T (s) | 10, 10 | 20, 10 | 12, 10 | 60, 20 | 10, 8 | 15, 6 | 10, 3 |
| N | 1 | 1 | 1 | 1 | 100 | 1 | 100 |

Votes were unanimous except in step 4, which had another pattern in each run. No step had a wrong outcome.

## 60 s per vote pattern (step 4, one run each)

Every receipt was verified. The rates come from a coarse search with shorter runs, so they are lower bounds; step 6
bounds the baseline's unanimous rate at about 2,000/s. Times are in milliseconds.

| Commit | Votes | Rate | p50 | p99 | Longest gap | Worst lag | Ballots/s | RSS median, worst (MB) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | unanimous | 1,500 | 754 | 1,739 | 309 | 809 | 96,571 | 329, 344 |
| Baseline | blocs | 1,500 | 667 | 1,402 | 272 | 482 | 96,640 | 331, 348 |
| Baseline | independent | 1,500 | 795 | 1,611 | 278 | 497 | 96,505 | 333, 349 |
| `9572584` | unanimous | 2,400 | 366 | 724 | 244 | 128 | 155,372 | 334, 360 |
| `9572584` | blocs | 2,400 | 442 | 1,005 | 271 | 138 | 156,327 | 336, 371 |
| `9572584` | independent | 2,400 | 447 | 1,028 | 254 | 136 | 156,460 | 338, 380 |

## Repeated steps (all three runs)

| Step | Figure | Baseline | `9572584` |
| --- | --- | --- | --- |
| 3: 1,000/s | p50 | 746, 593, 559 | 187, 179, 178 |
| | p99 | 1,672, 1,037, 1,279 | 328, 314, 309 |
| 6: 3,000/s | Decisions/s | 1,734, 1,975, 2,083 | 3,009, 2,897, 3,000 |
| | Timed out | 39%, 27%, 27% | none |
| | p50 | 3,250, 1,965, 2,002 | 535, 631, 591 |
| | p99 | infinite | 862, 1,286, 1,277 |
| 5: 3,000/s in sets of 100 | p50 | 470, 453, 496 | 202, 201, 200 |
| | p99 | 1,498, 1,002, 1,714 | 673, 760, 615 |
| 7: 6,000/s in sets of 100 | Decisions/s | 2,233, 2,842, 3,349 | 5,794, 5,969, 5,375 |
| | p99 | infinite | 1,498, infinite (3.8% timed out), 2,717 |

The baseline's first run waited 30 s for the host's CPUs, and the others 1 to 3.5 s. The generator used 0.5 to 1.4 cores.
The target of a 250 ms p99 at 3,000/s is missed; [cpu-cost.md](cpu-cost.md) has the bottleneck.

## `af3457b`

performance-0.1.0.md has the results and the options. Each step had 3 s of warm-up and a 5 s timeout. The steps were
500/s for 5 s, 1,000/s with independent votes for 12 s, 1,500/s for 15 s, 3,000/s for 15 s per pattern (the baseline: 8
s), 3,800/s for 9 s, and sets of 100 at 6,000 and 8,500/s for 8 s. The baseline skipped 3,800/s and 8,500/s. Runs waited
1 to 20 s for the host's CPUs.

The p99 of 3.6 and 3.9 s with independent votes is not explained; six runs of earlier code had 0.7 to 1.9 s. The guess
was the five consensus commits after `aad832f`. In three alternating runs of 41 s after only 15 s of warm-up, `af3457b`
had the lower p50 each time, but four of the six runs waited 8 to 253 s for the host's CPUs. In its quietest run it
needed 17 s to recover from the cold start, with 452 failed proposals, and the p99 per second was then 575 to 1,143 ms.
