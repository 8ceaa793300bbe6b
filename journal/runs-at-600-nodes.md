# Finding the limit at 600 nodes

## Problem

At `f80079ff`, 600 nodes collapsed under delayed answers and had a p99 of 0.7 to 2.2 s under prompt votes, while the median node used half of
its core. Histograms of the stages did not say why, and 126 nodes did not show it.

## Method

A temporary patch logged, on every node, when each block arrived, was executed, verified, notarized and committed. One line per window then
showed its leader's build time, CPU share, idle time and collector pauses beside the block sizes and arrival times. That table found most causes.
JVM options were compared side by side in one network, by node index.

Each row is one run, and holds several changes, so **no change was measured by itself on 600 machines**, except the interval and the JVM
options. Cells are p50 / p99 of the worst threshold in ms. Rows with the same letter shared a cluster, in this order.

| Cluster | Build | First load | Unanimous | Independent | Delayed | Overload, decisions/s |
| --- | --- | --- | --- | --- | --- | --- |
| A | `f80079ff`, after 60 s, with JVM variants | 434 / 1,021 | 405 / 651 | 562 / 1,006 | Collapse after 5 s | |
| B | `0d6625fd`: streamed blocks, prepared ballots, G1, a standby; with JVM variants | 436 / 1,542 | 370 / 554 | 402 / 608 | 884 / 2,542, 0.5% refused | |
| C | `8c42b1e2`: new leader rules, eager compilation, 45 ms blocks; with JVM variants | 415 / 720 | 350 / 675 | 404 / 663 | Webhook hosts saturated | 3,042, no recovery |
| C | The same with 70 ms blocks, without variants | 362 / 498 | 343 / 454 | 366 / 564 | | |
| D | `40c20454`: 70 ms, twice the webhook hosts | 372 / 603 | | | 451 / 750 | 2,596, no recovery |
| E | `f80079ff`, after 45 s, with the trace | 549 / 2,962 | 393 / 662 | 489 / 1,095 | | |
| E | 0.1.0 | p99 841 | 412 / 508 | 573 / 786 | | |
| E | `ffd45845`: at most 704 proposals per batch under late ballots, no reference to evicted parts | 340 / 488 | 328 / 421 | 346 / 511 | 423 / 658 | 3,358, and recovered |

Steps lasted 13 to 28 s, and 20 to 50 s in the last row. The first run on a cluster pays about 10 ms/s per node for memory that is touched for the first time.
In row E of `f80079ff`, some hosts may have started a few seconds late.

## Wrong guesses

| Guess | Test | Result |
| --- | --- | --- |
| A first-time leader is several times slower, since it deoptimizes | Build times by turn, with trap limits of 0 on a fifth of the nodes | 23 to 37 ms against 22 to 35. The limits gained nothing and cost 25 ms/s. Only each window's first block was slow. |
| A machine sends at most 450 Mbit/s, the peak of every collapse | Plain sockets on idle machines | 12 times 300 KB took 14 ms, which is over 2 Gbit/s. |
| Blocks take 0.25 ms per KB because of TCP's initial windows | A fresh connection; BBR against CUBIC on 126 nodes | 300 KB took one round trip and 10 ms, and both algorithms had about the same delay. The time goes to storing and forwarding on busy cores. |
| Hashing leaves limits delayed answers, and needs new signed formats | A follower's profile | 11 ms of each second. The rules stayed at version 2. |
| Blocks every 45 ms lower the p99 | Cluster C | The p50 was 314 ms once warm, but leaders had 0 to 10% idle time, and the p99 was higher. |

The collapse was a loop. A window's first block held the backlog and needed over 400 ms to arrive, so its leader was replaced as silent, which took 1 to 2 s
and made the next first block larger. [block-streaming.md](block-streaming.md), [stalled-leaders.md](stalled-leaders.md) and
[fair-admission.md](fair-admission.md) have the changes.

## Faults of the measurement

Part of the gain in the table is a better measurement, and not a faster node.

| Fault | How it showed | Since cluster |
| --- | --- | --- |
| One of each machine's seven nodes shared its vCPU with the network's processing | That vCPU had 15 to 30 points less idle time, and those 86 nodes ran 300 to 1,000 ms behind under delayed answers | Corrected in C |
| Six webhook hosts received 1.2 Gbit/s each into a cold JVM | No idle time, and requests that timed out after 10 s. Earlier delayed runs had about as few hosts, so they may have suffered too | Corrected in D |
| The generators paused for 40 to 140 ms in their collector | Their scheduling delay | Corrected in B |
| Cluster A used the kernel's default BBR, and the others CUBIC | | Corrected in B |

Delayed answers were not run with `f80079ff` after these corrections, so its collapse and the last row do not compare cleanly.

## What remains

| Miss | What the last run shows |
| --- | --- |
| A pause under independent votes: 2.2 s | Per second, the p99 was 1.1 to 2.1 s in the four seconds around the start of the pause, and at most 750 ms in the rest of it. The cause was not traced. Heartbeats from the next four leaders cut the longest gap from 962 to 444 ms. |
| A pause under delayed answers: 6.9 s, and 32 s to drain | The backlog and its receipts overload the nodes after the resume. Memory then stays at up to 963 MB. |
| An epoch change: a gap of 1.06 s | It was 0.9 s on cluster D. The boundary itself costs about 40 ms of CPU time. |
| The limit of 704 proposals | It was read from one trace, and caps delayed answers at about 4,700/s on 600 nodes. A bound that follows the decision rate should replace it. |
| Code size | `consensus` grew from 16,800 to 19,000 lines, 1,200 of them for streaming. |

## All figures of `ffd45845`

The required values are those of that time.

Each row is one step of 20 to 50 s from one run of [`cirrane scenarios`](../docs/internals/scenarios.md). Cells are the p50 and the p99 of the
worst threshold, in milliseconds. Bold figures miss their requirement. No proposal had a wrong outcome. Both tables were measured
at commit `ffd45845`. The later fixes are not measured at 600 nodes.

| Scenario | `ffd45845` | Required p99 | 0.1.0, on the same machines |
| --- | --- | --- | --- |
| Unanimous votes | 328 / 421 | 480 | 412 / 508 |
| Independent votes | 346 / 511 | 650 | 573 / 786 |
| Blocs | 368 / 527 | 650 | |
| The first load on new nodes | 340 / 488 | 1,000 | p99 841 |
| Delayed answers and 100,000 open proposals, from the deciding answer | 423 / 658 | 900 | |
| 7 proposals/s | 200 / 283 | 300 | |
| The three heaviest nodes get 40% of a core | 358 / 461 | 800 | |
| The heaviest node's machine has 500 ms of delay | 368 / 477 | 800 | |
| The leader is killed every 10 s | 340 / 514 | 800 | |
| Each second, 1% of the nodes stops | 334 / 433 | 800 | |
| One member adds 12,000/s: the others | 357 / 465 | 800 | |
| The three heaviest pause for 30 s: independent votes | 468 / **2,226** | 1,000 | |
| The same: delayed answers, with 77 of 150,000 proposals refused or past their deadline | 459 / **6,925** | 1,000 | |

| Measure | `ffd45845` | Required |
| --- | --- | --- |
| Recovery after that pause: independent votes; delayed answers | 7.1 s; **32 s** to the last receipt | 8 s |
| From a deadline to its `expired` receipt, p99 | 262 ms | 1 s |
| Longest time without a receipt in the step that changes a weight | **1.06 s** | 1 s |
| Decisions per second at 9,000 delayed proposals/s, of which 41% were refused | 3,358 | 3,000 |
| Time after that overload until the p99 from the deciding answer is under 900 ms | 0 s | 5 s |
| Resident memory of any node: prompt votes; delayed answers; after a pause under them | 722; 762; **963 MB** | 768 |
| Any node's sending rate in any second without faults: prompt votes; delayed answers | 131; 228 Mbit/s | 300 |
| CPU of the median node: unanimous; independent; delayed | 0.37; 0.43; 0.57 core | |

Counted from the submission, the p99 under delayed answers is 5.7 s, since answers take up to 5 s. In the first 4 s after the overload it
was 18 to 30 s, because clients retry refused proposals, and 9 of that step's 60,000 stayed refused.

Clusters differ. On a second one, `8c42b1e2` with 70 ms blocks had a p99 of 454 ms under unanimous votes, 564 under independent
ones and 498 for the first load. On a third, `40c20454` had 750 under delayed answers and 603 for the first load.

### Bottleneck

A decision passes two blocks. Under unanimous votes it takes 93 ms to the first, 140 ms to the second and 84 ms to the commit. Blocks come
every 75 ms, because a shorter interval leaves a leader no idle time. After a pause under delayed answers, the returning nodes and the
receipts of the waiting proposals saturate their cores.

Five nodes on one core each sustain 7,000 decisions/s under delayed answers, with a p99 of 400 ms from the deciding answer
and 139 us of CPU time per proposal (one run of `ffd45845` on a lightly loaded machine, with a loopback webhook without TLS).
