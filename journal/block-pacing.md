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
