# Fitting a leader into one core

## Problem

The first run at 600 nodes (76 machines of 8 virtual cores, each node pinned to one, round trips of 30, 50 and
70 ms) gave a p99 of 510 ms at 600 decisions/s, but 1,100 to 1,900 ms at 2,000/s, and could not sustain 3,000/s.
Followers used 0.55 core. Timestamps at each stage of each block showed proposals waiting seconds *before* their
block, and per-second scheduler statistics showed the leader, and only the leader, at 92 to 99% of its core.

All figures below are single runs of 20 to 40 s, seen from one of six generators. A restart of the cluster took
four minutes, so several changes went into most runs. Where a change was not measured alone, the table says what
the profile attributed to it.

## Steps

| Change | Evidence for it | Result at 3,000/s |
| --- | --- | --- |
| Start: a block every 62 ms | | Not sustained; p50 650 to 700 ms at 2,000/s |
| Hold sheets back; 80 ms blocks; CUBIC in place of BBR | 6 to 11 ballot groups per batch, 12% of a follower's samples | 3 groups per batch. Still not sustained: the median proposal waited 490 ms for its block, the slowest 7 s |
| Three chunks of proposals with the worker at once; heartbeats only when a window may end; 90 ms blocks | See "stop and wait" below. Heartbeats were 5% of a heavy node's samples | Unanimous p99 2,100 to 2,700 ms after 40 s of warm-up, 890 to 980 ms after four minutes. Independent: 1,740/s |
| Sheets return through relays; at most 1,024 proposals per block; later fetches; no mass relay resend | 7,200 sheets/s at 22 us each is 16% of the leader. In overload a quarter of all blocks were fetched, although they were on their way | Unanimous p99 1,800 to 3,500 ms after the short warm-up: no visible gain. Independent: 2,390/s |
| Single proposals through relays; sheet checks on the worker; lower priority for workers; slower resends | A signed block waited 100 to 500 ms for the replica thread, which was reading sockets and checking sheets | Unanimous p99 870 to 920 ms after the short warm-up. Blocs 2,770/s, independent 1,860 to 2,220/s |
| One pairing product per block; the batch interval follows the cost of recent batches at once; timeouts decay over 64 views, not 8 | Blocs produce about 20 aggregates per batch, which the interval had counted as 20 cheap records | Blocs sustained for 20 s, p99 1,520 ms. Independent 2,120/s; at 2,000/s its p99 fell from 1,960 to 1,090 ms |

docs/performance.md has the figures of the final code. They are worse than these short runs: five minutes include
more first-time leaders, and three windows were lost to timeouts.

## Wrong guesses

- **The network was not the limit.** The tunnel process reached 70% of a core on the leader's machine, and BBR's
  pacing looked suspicious, but changing the congestion control did not move the queue at the leader.
- **Stop and wait.** The leader gave the worker 128 proposals and waited for the result. The result queued behind
  block building and socket reads, so a chunk took about 35 ms and the leader could not check more than about
  3,600/s, whatever CPU was free.
- **A larger young generation** (96 MB) raised the median pause from 15 to 39 ms. G1 gave 15 ms pauses and no full
  collection, but the replica thread needed 16% more CPU, which the leader does not have.
- **Fewer blocks did not cure the tail.** With a block every 115 ms and a pipeline depth of 2, in place of 85 ms and
  3, a 300 s run had a p50 of 549 ms and a p99 of 1,658 ms, against 506 and 1,293 ms (one run each).
- **Retries made overload worse.** Sheets were resent after 0.7 s and proposals after 1 s, over TCP connections that
  had lost nothing, and lone timeouts were gossiped as possible evidence at one pairing check each.

## What limits it now

A follower spends, per second at 3,000/s, about 165 ms on member signatures, 100 ms on execution and storage and
80 ms on BLS. With independent votes, 600 sheets every 240 ms add 130 ms of Ed25519 and their share of execution and
collection. The leader does all of that too, and also sends 24 copies of each block and receives all submissions.
It saturates at 2,100 to 2,400/s with independent votes, while followers are at 0.52 core.

Each new leader also starts with cold code and a queue from the handoff: proposals wait 200 to 280 ms for a block
in the first half of a window, and 70 to 120 ms in the second. That sets the p99 of unanimous votes.

When the three heaviest nodes resume after 30 s, latency is 2 to 22 s for 20 s. This was not profiled. The suspects
are that they become leaders while they are still catching up, and that about 300 old batches need their sheets at once.

## Not tried

| Idea | Expected gain | Cost |
| --- | --- | --- |
| Windows of 128 views, bounded in time | A quarter as many cold leaders | Changes the evidence rule's constant |
| The next leader proposes before the last block is notarized | About 100 ms per handoff | The rejoin rule needs an exception |
| A third level of relays | About 7% of the leader's core | One more hop |
| One signature of a light node for several batches | Most of the cost of independent votes | A new sheet format; slower borderline outcomes |

A faulty relay can withhold its group's sheets and proposals until they are resent directly, 1.5 to 2 s later. That
is the price of the uplink; it costs no safety.
