# What made 0.2.0 slower than 0.1.0

## Method

126 one-core nodes in three regions on one cluster, at 3,000/s, with each commit's own `bench`: 30 s on new nodes, 20 s of unanimous
votes, and 20 s of independent ones. The runs followed each other within 25 minutes, in the order of the first column. Some machines
lost up to a fifth of their time to other tenants, and that varied between runs. Latencies are p50 / p99 in ms.

| Order | Commit | State | First 30 s, p99 | Unanimous | Independent | Blocks/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 6 | `d5b40f0` | 0.1.0 | 950; 1,169 | 334 / 489; 338 / 550 | 398 / 740; 402 / 606 | 25 |
| 7 | `ea2e09d` | The new pacemaker, monitors and admission | No recording | No recording | 2,464 / refusals | 12 |
| 3 | `c2613fa` | Its child: ballot sets | 8,036 | 852 / 2,105 | 1,535 / refusals | 14 |
| 4 | `eba7caa` | The comb verifier | Refusals | 620 / 2,056 | 2,808 / refusals | 18, 7 |
| 5 | `d854cc1` | Fewer sets; proposals checked while building | 4,430 | 609 / 1,795 | 646 / 3,045 | 11 |
| 2 | `a46afe3` | 0.2.0 | 4,032 | 427 / 1,787 | 546 / 1,174 | 14 |

Run 7 lacked its first load, so its nodes were cold under independent votes. It does not separate ballot sets from the pacemaker.

## Findings

- The loss came with the 39 commits up to `c2613fa`, which hold the pacemaker, the monitors and ballot sets. The later ones won back a part.
- It was not CPU time. 0.1.0 used 0.7 to 0.8 core and 0.2.0 only 0.52. 0.2.0 made 14 blocks a second instead of 25, and nullified windows
  that 0.1.0 kept, so one slow leader became a backlog for the next.
- The comb verifier's commit made cold starts worse ([cold-start.md](cold-start.md)).

## Undoing it

The same cluster, with `cirrane scenarios` on warm nodes, one run each:

| Commit | Adds | Unanimous | Independent | Delayed | Blocks/s |
| --- | --- | --- | --- | --- | --- |
| `a46afe3` (a quarter of the load's recordings) | | 395 / 560 | 460 / 745 | 1,154 / 3,225 | 16 |
| `c5335cf` | The rebuilt ballot path, two block paths, admission by the drain rate | 348 / 508 | 405 / 573 | 2,332 / 7,069; 1,598 / 3,754 | 17 |
| `1c90fe6` | One rule for replacing a leader; packed batches | 323 / 442 | 365 / 563 | 852 / 2,485 | 24 |

The last two rows also had the warm-up. Each row adds several changes, so none of them was measured by itself on machines.
