# A leader that stalls or is slow

## Problem

In nearly every step of 20 s on 600 machines, one leader was held up by a collector pause, stolen CPU time or a slow core. One percent of such a step is 200 ms, so
the p99 is about the usual latency plus the longest stall. A silent leader cost 600 to 1,300 ms. Three nodes that were stopped for 60 ms of every 100 kept leading, for a p99 of 2.2 s.

## Noticing a stall sooner

| Option | Verdict |
| --- | --- |
| A shorter timeout for all cases | It fires in every backlog, which [window-clock.md](window-clock.md) had removed |
| No new block for two spacings | Faulty relays, or a large first block, then cost an honest leader its window |
| The successor confirms the silence to all nodes | One more broadcast and hop, and a faulty successor with faulty relays can still do that |
| **A heartbeat that is owed when a view is late** | Chosen. It remains a rule about silence, so only a leader that does not run is replaced |

The pace is the mean time between view changes, which a leader and its followers observe alike, whatever the blocks hold. A timeout raises that mean, so the rule
backs off by itself, and it is off from a mean of 115 ms. A follower acts only in a timer that runs on time; after a pause of its own it first reads its sockets.
A node that gives up on the leader now sends its inputs to the next one at once, where it used to wait for the nullification.

Heartbeats go out in steps of 64 peers, since 600 sends held the replica thread for 25 ms.

## A fault that looked like overload

In every backlog on 600 machines, a third of the windows were lost as silent although their leader had proposed. By the code, a window inherited the time since an upcoming leader's heartbeat had become
due, and a busy leader postponed that heartbeat by up to 400 ms, counting the start of its window as progress. Only a prompt first block hid this. The heartbeat is no longer postponed.

## Slow leaders

| Signal | Verdict |
| --- | --- |
| Late ticks | A throttled node's are 20 to 60% late, and so are those of a busy one |
| Steal in `/proc/stat` | Misses stop signals, cgroup limits and collector pauses |
| **Late wake-ups of a sleeping thread** | Chosen for declining. It sees all of those from about 30 ms on, and not the node's own work. It costs 2 ms/s |
| **The leader's spacing against that of its predecessors** | Chosen for handing over. It covers slow cores and short stalls, and under a general overload the reference rises too |
| Its replica's busy time as a follower, against a fixed limit | A faulty leader could make every successor decline with heavy blocks, and in an overload all would |
| **That busy time against the peers', from the clock probe** | Chosen for declining. Under late ballots on 600 machines, slow nodes led with no idle time and 100 to 170 ms between blocks, too close to their predecessors' pace to hand over |

A leader that hands over does not decline its next turn. That turn costs about as much as a skip, and its code may be warm by then.

## Results

Cost model, 126 nodes, 45 ms blocks, 1,000/s for 20 s, one seed. Cells are the p99 and the longest gap between commits, in ms.

| Fault | Before | After |
| --- | --- | --- |
| None | 248; 58 | 255; 78 |
| The leader stops for 1 s, every 5 s | 745; 539 | 482; 299 |
| The three heaviest stop for 60 ms of every 100 | 507; 114 | 321; 146 |

The second row is the owed heartbeat together with the earlier inputs, and the third is declining.

With the 70 ms blocks of 600 nodes, a stall is noticed after about 240 ms, and in the first view of a window only by the timeout.

On 600 machines (`8c42b1e2`, 45 ms blocks, one run), a random 1% of the nodes stopping each second gave a p99 of 461 ms, against 1,060 on an earlier cluster; many other changes lie between them. With the three
heaviest throttled it was 1,494 ms against 2,249, all of it in the first 3 s, in which two of them still led. Stalls are since averaged over 2 s in place of 3.

A later run had 70 ms blocks and both ways to decline (`40c20454`, one run, with other changes too). The throttled step gave 500 ms, and late ballots 750 ms. Eleven nodes declined as busier than
their peers in 310 s.

With the three heaviest paused, three absent leaders in a row cost 960 ms there: only two upcoming leaders sent heartbeats, so nothing was known of the third. Four do now, which cut
the gap in the simulator from 596 ms to under 350. That was not measured by itself on machines.

In that run's overload, three windows in a row were lost as silent. Their leaders were probably swamped by inputs; no profile covers them.

## Not built

- **Skipping without a round of votes.** An absent leader adds about 70 ms to a handoff. Nullifying a window before entering it breaks the rule for a rejoin
  (`FAULT_NULLIFY_BEFORE_ENTERING_WINDOW` in the model), and a schedule that omits absent nodes needs agreement on a chain that may not be final yet.
- **Leaders near the center of the weight.** By arithmetic they save about 40 ms at the p99 in the reference network, but only if other leaders hold under 1% of the time. That
  region has 37% of the weight, so a faulty third could lead nine windows in ten. Letting remote leaders decline after a prompt window keeps the bound, and pays for it with two skips per turn.
