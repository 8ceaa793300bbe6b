# The leader's core under rules version 2

**Correction.** This entry blames the leader's 600 ballot sets, which is only a part of the cause. The same build was as slow on 126
nodes, where sets cost little ([regression-since-0.1.0.md](regression-since-0.1.0.md)). Most of the loss came from defenses that added
work in overload, from blocks that were decoded again, and from cold code. The rules under "Causes" and `LoadSignal` are gone
([window-clock.md](window-clock.md), [ballot-path.md](ballot-path.md)).

## Problem

Ballot sets, the new pacemaker and checks before proposing all met their targets in the cost model. Their first run on machines
was several times slower than release 0.1.0, although the median node had CPU to spare.

## Method

Each row is one run of `cirrane scenarios` at 3,000/s, with steps of 15 to 40 s, on one-core nodes in three regions. A row
usually differs from the previous one by several commits, so no change was measured by itself.

A temporary patch logged when each node proposed, received, executed, verified, voted on and committed each view. A flight
recording of the heaviest nodes was then cut to the times at which they led. Profiles of whole runs had shown nothing, because a
node leads for a few percent of the time.

## Runs

Latencies are p50 / p99 in milliseconds. Those of `delayed` count from the deciding answer.

| Nodes | Commit | Main change | Unanimous | Independent | Delayed | First load |
| --- | --- | --- | --- | --- | --- | --- |
| 64 | `e024013` | | 592 / 2,068 | 660 / 2,889 | 67% without a receipt | 1,713 / 12,501 |
| 64 | `69fbb61` | [Comb verifier](comb-verifier.md) | 497 / 859 | 510 / 1,273 | 66% without | 3,053 / 17,509 |
| 64 | `a73d1ff` | A busy leader does not decline | 391 / 1,601 | | 33% without | 1,350 / 6,540 |
| 64 | `3486ddc` | Proposals checked while building; fewer sets; 6 nodes per 8 vCPUs instead of 8 | 369 / 577 | 430 / 1,350 | 577 / 2,234; 13 without | 838 / 6,019 |
| 600 | `d854cc1` | | 1,415 / 3,209 | 4,782 / 14,915 | 62% without | 2,547 / 12,149 |
| 600 | `d854cc1` | The same nodes, warm | 680 / 3,597 | 2,859 / 9,920 | | |
| 600 | `4293754` | The three changes below, on another cluster | 476 / 780 | 707 / 1,186 | See [Performance](../docs/reference/performance.md) | 574 / 2,947 |

Only the first row and the last had a backlog of manual proposals under `delayed`.

## Where the time goes

Medians in milliseconds, at 600 nodes. The clocks of different machines differ by up to tens of milliseconds.

| Stage | `d854cc1`, unanimous | `4293754`, unanimous | `4293754`, independent |
| --- | --- | --- | --- |
| Submission until the opening block is signed | 480 | 125 | 157 |
| From then until the deciding block is signed | 613 | 183 | 326 |
| From then until a node commits it | 214 | 153 | 190 |
| The leader builds and signs one block | 105 | 28 | 32 |
| Time between blocks | 173 | 90 | 95 |

Of the 153 ms, the block reaches a node after 43, is executed after 51, verified after 68, notarized after 109 and finalized
after 149.

## Causes

1. **Every defense against a faulty leader or relay added load to a slow one.** After 400 ms, light nodes resent their inputs
   directly, monitors forwarded escalations, nodes fetched blocks from the leader, and lone nullify votes cost it pairings. A
   nullified window then handed the backlog to a leader with cold code. Under load these now wait longer, nobody fetches from the
   leader, and forwarded votes go to the next three leaders.
2. **Dense ballot leaves ran through loops written for sparse ones** ([ballot-sets.md](ballot-sets.md)).
3. **Blocks of 50 and of 1,000 proposals alternated**, since a late leader sent a burst. Each costs a ballot set from every node.

The cost model showed none of these. Its leader has no cold code, no compiler and no collector.

## What failed

- **`-XX:+AOTCompileEagerly`**, to compile before the first load. It ran on half of the hosts, together with a `CompileCommand`
  that inlined one method. C1 used about 2.5 times the CPU time there and the replica thread 1.6 times, and the network's p50
  was 21 s.
- **Eight nodes on eight vCPUs.** The machines' network tunnels took about one vCPU. In one run, two nodes of one machine fell seconds
  behind and stayed there. That machine was also the slowest with six nodes, so the packing may not have been the cause.

## Correction

This entry blames the leader's 600 sets for the collapse under delayed votes. That was one cause of several: 21 and 126 nodes missed their
targets too, where sets cost a leader little. Garbage collection, blocks that were decoded again, and retries did most of the damage. A
leader's sets take 0.07 to 0.17 core in the benchmark of [ballot-path.md](ballot-path.md), which also describes the evidence work that
overload added. The list below is as it stood at `a46afe3`.

## Next

- The two waits for a block are 90 ms apart, and the leader is the reason. It handles 600 sets per batch, of which relays could
  aggregate the identical ones. In the last unanimous run its threads' profile was: member signatures 8%, ballot aggregates 11%,
  arriving sets 8%, certificates 8%, execution 7%, commits 8%.
- `LoadSignal` is a special case that the defenses consult. Spreading proposals ahead of the block would remove its cause.
- A faulty leader inherits the longer waits of a loaded predecessor. Clearing the signal after two small blocks cut the refusals
  under 33% stalling leaders from 8% to 0.7% in the cost model. It has not run on machines, and is not applied.
- The node's JIT options double the cost of the comb verifier. Their gain in compiler time has not been weighed against that.
- A faster interval than 85 ms was not tried at 600 nodes.
