# Load generator

## Problem

One tool has to give the same figures on one machine and from several, during faults and epoch changes, without being
the bottleneck beside 64 nodes on the same cores.

## Raw samples, not histograms

Per-shard histograms were the first plan. They were dropped before being built, because three figures cannot be merged
from them:

- The longest commit gap is a property of the union of all shards' receipt times.
- Whether a proposal was undecidable depends on outages of nodes that other shards probe, and on the proposal's ballots.
- Lag compares a node with the earliest commit on any node.

Every shard could probe every node instead, at 1,200 requests/s per shard for 600 nodes. Keeping one 32-byte row per
proposal is cheaper, and a single run becomes the merge of one shard, so there is one code path. Expected outcomes (600
hashes per proposal) are computed after the run, off the measured path.

## What counts as unreachable

Comparing the threshold with the running weight is not enough. With 22% paused and independent votes, the running nodes
give about 70% yes and 8% no, so a 75% proposal neither passes nor fails although 75% is below 78%. The generator
therefore recomputes the running nodes' ballots for each proposal. The risk is that a slow node is taken for a stopped
one and excuses slow proposals. A probe has 2 s, and the result lists the outages, so such a run is visible.

## The vote pattern is in the key

A node setting would need a restart for each pattern, which also discards the JIT's work. A key prefix and a hash of the
proposal ID let one network serve all patterns, and each node still evaluates and signs its own ballots.

## Members use all their nodes

Submitting only to a member's heaviest node would need fewer receipt bundles, but it would hide light nodes that get
blocks late. The default spreads the load over all of them, and `--nodes-per-member 1` gives the other case.

## Scheduling groups

Nodes were first detached with `setsid`. Linux's autogroups share CPU time equally between sessions, so on a saturated
machine the generator was held to about half a core, like one node, and its median scheduling delay at 1,000/s was 3 to
5 s. With one process group per node in the caller's session it got 1.85 cores and a median of 0.4 ms under similar
background load. That run also added 5,000 signature checks before the start, to compile the generator's own code.

## The generator's own cost

Three 10 s runs against 4 nodes on an otherwise idle machine with 32 vCPUs:

| Offered | Verified | Generator cores | Scheduling delay p50, p99 (ms) |
| --- | --- | --- | --- |
| 5,000/s | All; p99 145 to 154 ms | 1.4 to 1.6 | 0.4, 2.7 to 3.3 |
| 20,000/s | 6,500 to 7,200/s; the rest was refused or timed out after 3 s | 2.7 to 3.1 | 0.4, 18 to 30 |

The generator keeps its schedule at 20,000/s, retries included. Verifying 20,000 receipts/s is unmeasured, because this
network did not deliver them; what limits it was not examined.

## Collector pauses

Under `delayed` at 600 nodes, generators had scheduling delays of 60 to 90 ms at the p99 on under two of eight cores. The cause was G1.
Waiting proposals and shared ballots live for seconds, so each young collection copied them, whatever its pause goal. Eight nodes on four
cores and a generator on four others, in an overload, one run each:

| Collector | Longest pause | Scheduling delay at the p99 | Generator cores |
| --- | --- | --- | --- |
| G1 with a goal of 10 ms, at 7,500/s | 136 ms | 93 ms | 1.5 |
| The same at 4,500/s | 48 ms | 26 ms | 1.1 |
| Shenandoah, at 4,500/s | 0.7 ms | 2 ms | 1.3 |

ZGC was not tried: it has no compressed references, so it cannot map the startup cache. A soft heap limit stops the JVM on a machine whose
maximum heap is lower, so a collection every 5 s keeps the heap small.

The scrape of all nodes' metrics at the end of a step fell on the last 400 ms of its proposals, 2% of them. It now follows those.

When 19,000 old receipts arrived after a pause, generators of six cores were saturated while their resident memory grew by 300 MB/s. A ballot
cost about 4 us in place of 1.6, with most samples in allocation and copying. We attribute that to the first use of heap pages, so generator
and webhook hosts now touch up to 3 GB at their start. That takes 13 s on those machines. As one allocation it stopped every thread meanwhile, and the
handshakes of the webhook's warm-up timed out.
