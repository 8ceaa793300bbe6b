# Block dissemination

The inputs of a block now travel ahead of it; see [block-streaming.md](block-streaming.md).

## Problem

At peak, blocks carry 10 to 15 Mbit/s. A leader that sends them to 599 nodes needs 6 to 9 Gbit/s, and most nodes by
count may be faulty.

## Options

| Option | 600 nodes, 3,000/s, unanimous, p50 / p99 | Source |
| --- | --- | --- |
| Direct send (`direct_send_limit` above the node count) | 5,206 ms, 7% unanswered | Simulated |
| **Two levels: 24 relays of 25 nodes** | 253 / 385 ms | Simulated, same model |
| Erasure-coded two-hop broadcast | No faster than the tree ([erasure-coding.md](erasure-coding.md)) | Simulated, later code |

On machines, with relays, a block reaches the median node 70 ms after the leader starts to build it. The node that
sends most averages 60 to 90 Mbit/s over 20 s.

Erasure coding was first estimated on paper. With 12 relays per region, any 6 of which suffice, each relay would send 200
chunks of a sixth of a block: a third more bytes than a relay sends now, in eight times as many messages, and every
node would receive twice the data. Its advantage is that it needs no failure detection. A message costs 25 us, and
the leader's core, not the relays, is the limit (journal/leader-load.md).

## Choosing relays

A tree that every node derives from the snapshot cannot route around a paused node until all agree that it is
paused. Instead the leader assigns each relay its targets for the window, before the window starts. It picks relays among the nodes that it has
heard from within a second, and replaces one that does not acknowledge. A relay that acknowledges and withholds is
handled by pull: certificates and heartbeats name the block, and nodes ask random peers for it.

Relays are drawn by weight, since light nodes may all be faulty. Drawn by full weight, the heaviest node would
relay nearly every block, so the weight is capped at twice the mean.

## Relays that feed relays

The leader sends a large block to 6 relays, and each passes it to 3 others before its own group. Sending fell to 2 to
4% of the leader's samples. Switched off alone within one 600-node run, it changed nothing measurable: p99 605 against
603 and 592 ms for unanimous votes, and 1,127 against 1,112 ms for independent ones (15 s each). It stays because it
cuts the leader's link rate to a quarter. Groups of 14 in place of 25 gave 967 ms for independent votes, between runs of
1,179 and 875 ms while the nodes still warmed up, so that is undecided.

## What failed

Fetching after 50 ms and resending to every late relay turned an overload into a lasting one: 197 of 841 blocks were
fetched while they were still on their way. The delay now follows the adaptive timeout, and the leader resends
nothing when most relays are late.

A small block that went straight to all relays overtook its large parent, and up to 100 heavy nodes then fetched the
parent. Small blocks now take the longer path for one timeout after a large one. A node 40 views behind asked for 16
blocks every 100 ms and received each up to four times; it now asks for one, and catch-up brings the rest.

## Relays from the schedule, and gossip

The sections above describe the first design. Three findings replaced it.

- With a third of the weight in light nodes, most relays are faulty and every honest vote is needed. Relays that acknowledged and
  withheld made 49 of 51 windows fail in the cost model: the nodes behind them learned of a block only from a heartbeat, and fetched it
  after the others had timed out.
- A leader could assign 58 recipients to each of 600 nodes, so one block of 4 MiB made every node send 230 MB.
- A relay sent 240 Mbit/s for a whole window, while the median node sent under 1.

| Option against withholding | Verdict |
| --- | --- |
| Backup relays from the heaviest nodes (the old fallback) | They serve only those nodes, and come after half a timeout |
| Send directly | 60 MB per block at the peak |
| Announce to random peers | With 14% honest nodes by count, a tenth of them hear nothing |
| Subscribe to peers after a miss | Faulty nodes fill the subscriptions, and each window has new first misses |
| **Announce over a fixed random graph, only while blocks are late** | Chosen. A receiver's 11 to 17 sources are drawn by weight and by count |

A node starts announcing when a block stays unnotarized for 150 ms, or when it had to request one, and stops 60 s later. The p99 with 33%
of withholding nodes went from 9.5 s and unanswered proposals to 1.7 and 1.2 s ([bad-leaders.md](bad-leaders.md)).

Since gossip repairs a failed relay within a view, relays need no assignment and no supervision, and can change with each view. That
spreads the bytes as striping would, with whole blocks and no further messages. Only the hop between regions keeps its nodes for a
window, as three gateways per zone: a connection that has never carried a block needs several round trips of slow start, which is
short inside a region and 200 ms between them. The model has no slow start, so that choice rests on the measurement in
[peer-transport.md](peer-transport.md).

| 3,000/s, unanimous | Median node | Busiest node, mean of the run | p99 |
| --- | --- | --- | --- |
| 600 nodes, assigned relays, 2 s ([erasure-coding.md](erasure-coding.md)) | | 239 to 266 Mbit/s | 357 to 433 ms |
| 600 nodes, scheduled relays, 5 s | 7 Mbit/s | 57 Mbit/s | 353 ms |

A dead relay now affects a view in every window, and no longer is replaced. While light nodes are down, gossip is therefore always on,
at about 13 small messages per node and block.

## Two paths

### Problem

One path with detection had three faults. A stalled gateway delayed its whole zone, and a stalled relay its group, until gossip began
150 ms later. One late block turned gossip on for 60 s, so a loaded cluster always gossiped, and pulled blocks that were on their way. And
relays drawn by weight at random could serve several views in one second: the busiest node sent up to 660 Mbit/s at 600 nodes.

### Options

| Option | Bytes per node and block | Cost of one stall | Verdict |
| --- | --- | --- | --- |
| One path, gossip after a timeout | 1 block | 150 ms and a pull | The old design |
| Two paths that both send the block | 2 blocks | None | Used under 8 KiB, where an announcement costs as much |
| **Two paths between regions; in a group, each node gets the block from one relay and an announcement from the other** | 1.1 blocks and an announcement | About 40 ms, for one group or zone | Chosen |
| Announce between regions too | 1.05 blocks | 40 ms and a wide-area round trip | Not built: it saves only the leader three copies |

A needless pull costs one copy, so the chosen design degrades to the second one and no further.

- **One relay is a turn, and the other is a draw by weight.** Turns spread the bytes evenly: in a group of 25, a member relays
  every 24th block. But most members by count may be faulty, so the path that must work is drawn by weight.
- **Gateways stay across windows.** With windows of 1.5 s, a new gateway per window would spend much of it in slow start. The
  assignment message and its timers are gone: a flag on the block names the path, and a gateway whose acknowledgment is 200 ms overdue is
  replaced at its next turn. The other path covers that block.
- **Gossip starts on a view that does not advance,** not on a block that is late. On a busy cluster notarizations are late but keep
  coming. The 60 s mode is gone. A node announces at once only while it has itself missed a block in the last 32 views, which keeps the
  tests with 135 withholding nodes of 150 within their limits.

### Results

126 one-core nodes in three regions, 3,000/s, one run of about 20 s each, p50 / p99 in ms. In `stall`, a random 1% of the nodes stops for a
second, every second.

| Build | `unanimous` | `stall` |
| --- | --- | --- |
| Two paths, blocks at 16/s | 348 / 508 | 366 / 598 |
| Two paths, with the window clock and packed batches, 24/s | 323 / 442 | 327 / 486 |

### The roofline at 600 nodes

At first one relay sent the block to its whole group, and the other only announced it. On 600 one-core nodes the median node then received
a block 39 ms after the leader had signed it under `unanimous`, and 60 ms under `independent`, whose blocks are about twice as large.
The mean one-way delay between regions, about 17 ms, is the floor. The rest follows the size, so it is the time for copies that leave one after
another: on average 2 at the leader, 4 at a gateway and 12 at a relay, at roughly 500 Mbit/s through these machines' tunnels.

| Option | Serial copies to the median node | Verdict |
| --- | --- | --- |
| Groups of 14 | 2 + 7 + 7 | Quorums need the first third of each group, but every group, so they gain nothing |
| Three levels of 6 | 2 + 3 + 3 + 3 | One more hop that can stall |
| Stripes of a block through several relays | 2 + 4 + 3 | Every stripe is needed, and each needs its own proof |
| **Each relay sends to half of the group** | 2 + 4 + 6 | Chosen. The second relay already had the block, so this costs no byte |

The leader now also sends to the other regions first.

The gain is not shown. The next run of 600 nodes had 49 and 65 ms for the same interval, but on another cluster with more CPU steal, with other
compiler settings and with further changes. Sending the whole block over both paths (`MIN_ANNOUNCED_BYTES` at its maximum) was not measured either.

With one sending relay, 600 nodes had a p99 of 778 ms under `stall` and 755 ms without it. The busiest node's peak over a second was 134 Mbit/s
under `unanimous`, and 366 under `independent`, in which the cluster was briefly overloaded.
