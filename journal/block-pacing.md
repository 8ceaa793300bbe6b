# The pace of blocks, and what a block costs

## Problem

Each decision waits twice for a block, so the interval of 85 ms at 600 nodes was up to 170 ms of the p99. A prototype of the message path gained 70 ms with 50 ms
blocks, for 0.09 core. But a fixed short interval feeds an overload, since every block costs every node two certificates, two votes and three syncs.

## Options

| Rule for slowing down | Verdict |
| --- | --- |
| A switch on the size of recent blocks | The old rule. A faulty leader could throw it, and size says nothing about busy cores |
| Only a limit on unnotarized blocks | A low limit stops at every late certificate. A high one fills the nodes' queues before it acts |
| The mean time to a notarization, divided by the depth | A new leader has no samples, and a follower's leave out the dissemination |
| **One more interval for each unnotarized block beyond the depth** | Chosen. It needs no state, so it carries over a handoff |

By arithmetic, with 45 ms and a depth of 4, notarizations after up to 180 ms keep the interval, 360 ms give 90 ms, and 675 ms give 135 ms.

The token bucket that let four blocks follow quickly at a low rate is gone. Half an interval after a block under 2 KiB does the same. A quarter gave no better p99 in the cost model at 7/s: 231 against 230 ms.

## On machines

One run each, at 3,000/s.

| Nodes and votes | Blocks/s | Leader's build and signature | From its timestamp to a node | From there to the notarization |
| --- | --- | --- | --- | --- |
| 126, unanimous | 25.7 | 15 ms | 42 ms | 51 ms |
| 126, webhook, with slower collectors on three fifths of the nodes | 10.0 | Not recorded | 126 ms | 137 ms |
| 600, unanimous (`6174876`) | 15.9 | 32 ms | 71 ms | 65 ms |

In the second and third row the median node had time to spare, and the leader set the pace. Its profile at 600 nodes showed causes outside the building itself:

| Cause | Change |
| --- | --- |
| After a build it waited for its signer, and then half an interval more, which made the next block larger | The pause starts when the build ends, and is a quarter |
| Heartbeats and clock probes were a fifth of the extra CPU time of leading. A heartbeat takes 25 ms, and one fell on each window's first blocks | Upcoming leaders send one a second, not 2.5. Progress replaces or postpones them, and a busy leader probes no clock |
| It planned its ballots at every wake-up, for 8% of its building time | Only once a block is allowed, and no proposal makes one due |

These three were not measured apart. The next run at 600 nodes was on a cluster with more stolen CPU time and had other JVM flags, so it shows no gain: 15.8 blocks/s and 30 ms per build.

## The interval at 600 nodes

The interval was first capped at 45 ms, so that a window's 32 views end before its time. 600 nodes never kept that pace. All rows are
from one cluster, in this order, one run each. Cells are p50 / p99 in ms.

| Build | Before the load | First load | Unanimous | Independent | Blocks/s | Gap at a handoff, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 45 ms, compilers at nice 10 (`c2366390`) | 45 s | 1,724 / refusals | 753 / 1,803 | 1,336 / 2,942 (a sixth of the recordings) | 14.5 | 239 |
| 0.1.0, 85 ms | 45 s | p99 696 | 461 / 1,217 | 638 / 970 | 10.9 | |
| 45 ms, nice 3 (`3f9dad64`) | 70 s | 640 / 2,569 | 542 / 1,328 | 1,568 / 3,848 | 16.9 | 170 |
| The same with 75 ms | 70 s | 517 / 1,524 | 423 / 684 | 2,711 / 9,630 | 12.6 | 101 |
| **75 ms as the default (`954fdd30`)** | 70 s | 700 / 2,142 | 424 / 1,131 | 491 / 688 | 12.5 | 127 |
| `a46afe3`, 85 ms | 70 s | 1,282 / 7,774 | 532 / 971 | 898 / 2,911 | 10.0 | |

The guess was that a shorter interval only costs CPU time, which the median node has. But every batch costs the leader a ballot set from
each of 600 nodes, so at 45 ms its queue never emptied: a proposal waited 221 ms for its opening block, against 139 at 75 ms. The cap is
now 75 ms. Only the third and fourth row differ in the interval alone, and under independent votes they point the other way; the last run of
that pattern came after 20 s more of load. Three machines lost up to 43% of their time to other tenants, and one held a heavy node.

Not tried on machines:

- Batches every 75 ms with blocks every 45 (`batch_interval_ms`).
- Windows of 2 s, which end by their views more often (`813487fa`, removed again). A faulty window would cost 2.4 s.
- Fewer first-time leaders. They built a block in 80 to 135 ms, and repeat leaders in 15 to 35. Cold code is the likely cause.
- Less to send per block. A node sent 430 to 490 Mbit/s in the worst second of each backlog, which is about what these machines can.

## Overload

Seven unnotarized blocks of 1,280 proposals take a cold node longer than a window lasts, so they would be executed and then abandoned. The opening window
([fair-admission.md](fair-admission.md)) limits that work. At first one block could take all of it: a leader with 15% of a core then built for 800 ms in one step, and was
replaced as silent. A block now takes at most a quarter.

Votes used to be resent 200 ms after they were sent, to the leader too. Under a backlog that was every vote of every node. A notarize vote is now resent only while no
notarization comes.

## Fewer pairings: not built

Certificates took 9% of the CPU time on 126 machines, about 55 ms a second. These estimates use 1.4 ms for a check, and 0.6 ms for a further message in it.

| Option | Saving | Why not |
| --- | --- | --- |
| Check a finalization together with the next notarization | 18 ms/s | Delays every commit by up to an interval |
| The same, only if both are queued already | About 4 ms/s | Too little for a queue of unverified certificates |
| Skip a notarization when a higher one is queued | Only under a backlog | Nodes would skip different views, and no view might get a quorum of finalize votes |
| Finalize every second block | About 45 ms/s with the votes | Adds up to 45 ms to each decision. The pace already makes blocks fewer when cores are short |
| Light nodes send a vote to one collector per zone | A third of a collector's messages | With 22% paused, one collector would not reach a quorum |

Collectors needed no change for stalls. With a random 1% of the nodes stopped each second, the p99 was 486 ms against 442 on 126 machines, and 778 against 755 on 600.

## Back to 45 ms, with a pace that yields

Streaming and the new ballot pool cut the leader's build to 10 to 20 ms, so the cap is 45 ms again. A fixed 37 ms had left 126 cold nodes at 0.83 core, because the rule for the
pipeline acts only from 180 ms on. A leader now adds half of what its notarizations take beyond 90 ms, and starts from its predecessors' pace. Under late ballots it uses half of the batch interval.

### What a block costs

One real node among 599 emulated ones, at 7 proposals/s and 22 blocks/s, on a loaded machine. The replica thread took 9 ms per block, as on the cluster. Shares of all threads but the compilers:

| Work | Share |
| --- | --- |
| Two certificates | 34% |
| The block's ballot aggregate | 10% |
| Two BLS signatures; the syncs of the journal and the block | 6%; 5% |
| Sockets and TLS | 19% |
| Collecting votes, when drawn | 7% |
| Executing and committing the block | 6% |
| Ticks, schedule draws and loops over all nodes | Under 3% |

The guess was that two certificates cost 3 ms, and bookkeeping the rest. A pairing takes 2.1 ms on a core whose sibling is busy, so BLS is half of the cost, and messages are most of the remainder.

| Change | By arithmetic, at 600 nodes |
| --- | --- |
| Nodes outside the heaviest 80% vote to one collector per zone | 4,640 votes per block in place of 7,200. The first collector still gets all weight, which a pause of 22% needs |
| A collector tells its zone's other collector first, and no remote node of a finalization | Up to 1,530 fewer of 3,100 certificates |
| The interval between clock probes grows with the node count | 3.5 messages per node and second in place of 35 |
| In a stall, the heaviest half escalates first and the rest abstains | About 27 broadcasts in place of up to 600 |

| Tried or estimated | Result |
| --- | --- |
| A block may come early once the pooled ballots decide a batch | Cost model, 126 nodes, unanimous: p50 / p99 of 200 / 243 ms at 23.8 blocks/s, against 208 / 252 at 21.8. Under independent votes 211 / 270 against 211 / 276. Dropped |
| Nodes without a waiting client check only every third finalization | About 30 ms/s, but not on the leader or on nodes with clients, which are the busy ones. Not built |
| Each collector gets half of the light votes | With the three heaviest paused, it would need 67 of 68% |

### On machines, 70 ms won

Both runs used `8c42b1e2` on one cluster of 600, in this order, with the yielding pace. The first also had variants of the JVM's flags on some nodes, and was the machines' first run. Cells are p50 / p99 in ms.

| Interval | Blocks/s, unanimous | First load | Unanimous | Independent | Gap at a handoff | Idle time of most leaders |
| --- | --- | --- | --- | --- | --- | --- |
| 45 ms | 15.8 | 415 / 720 | 350 / 675 | 404 / 663 | 133 ms | 0 to 10% |
| **70 ms** | 13.0 | 362 / 498 | 343 / 454 | 366 / 564 | 104 ms | 5 to 40% |

The aim of 45 ms blocks for the CPU time of 75 ms ones is missed. A later step of the first run, with warm code, reached 314 / 461 at 18 blocks/s. The cap is now 70 ms, and a small block
is followed after a third of it. At 7 proposals/s, with 22 ms after small blocks, 600 machines gave 238 / 370 over about 150 proposals, which misses 300. A handoff there takes about 100 ms.

## An interval that follows the load

With [long terms](leader-terms.md) a leader's code is warm, and its load over the last 2 s is known. On 600 nodes a decision took about 2.5 intervals plus 130 ms, since the ballots on a block
reach the leader about 100 ms after it, and so miss the next block at 70 ms.

| Option | Verdict |
| --- | --- |
| A block as soon as pooled ballots decide a batch | The first trigger is the 67% threshold, so the 80% one waits for a further block. Single records have no such moment |
| A controller on the followers' load, by the clock probe | Light nodes are the slow ones, and the probe asks heavy ones |
| 50 ms at 600 nodes, and 110 ms allowed for a notarization | Tried in `31e20bc7`, and worse (below) |
| **70 ms, rising to 120 ms as the leader's replica goes from 55% to fully busy** | Chosen. That load includes a follower's work, and needs no message |

The guess was that warm leaders had removed the reason for 70 ms. But the limit is the slower followers, which the leader's load does not show. One run each, on two clusters, of which the second
was 10 to 15% slower per unit of work; other changes lie between them.

| Least interval | Blocks/s | Median follower's core | From sending to the commit | Unanimous p50; p99 | Independent p99 |
| --- | --- | --- | --- | --- | --- |
| 70 ms | 11.9 | 0.40 | 133 ms | 398; 597 ms | About 520 ms |
| 50 ms | 16.0 | 0.52 | 179 ms | 441; 636 ms | 6,354 ms |

BLS needed no change. In the profile of unanimous votes, certificates took 9% of a follower's replica thread, about 1.5 ms per block, and its signer thread 1.2 ms per block.

## An early block once the ballots are complete

With a leader in the middle region, the ballots on a block are back about 105 ms after it left. At 70 ms they wait for the second block after it, at 140 ms.

| Option | Verdict |
| --- | --- |
| One block per round of ballots | By arithmetic it gains 43 ms after the opening, and loses up to 31 before it. Not built |
| A fixed 50 ms | It also applies under delayed votes and in a pause, where it gains little and the followers have no time |
| **50 ms once voters with 85% of the weight have answered a block since the last build** | Chosen. The pace locks to half of the round, and never falls below that of 70 ms. The leader's load still lengthens it |

The count needs no tally and no signature check, and 85% avoids the flaw of the first decided threshold. [On 600 nodes](where-the-time-goes.md#with-a-central-leader-early-blocks-and-the-changes-for-overloads), one run each, the p99 was 391 against 408 ms under
unanimous votes and 512 against 533 under independent ones, although the run with early blocks had the worse leaders and a handover. The first 30 s were 20 ms worse. Under delayed votes the rate of blocks stayed near 10 a second.
