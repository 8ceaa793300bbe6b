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
