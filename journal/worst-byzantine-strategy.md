# The worst Byzantine strategy

## Problem

The target is a p99 of 2 s with 9% of the weight faulty, and 5 s with 33%, against the worst strategy. A pacemaker's author
tests the strategies that it was designed against, so this search read the pacemaker as a faulty node would.

## Search

All rows: the 64-node table, 6 proposals/s for 100 to 120 simulated seconds, threshold 67, the heaviest nodes faulty, no
processor costs, one seed. A run has 5 to 20 faulty windows, so the p99 is close to its worst window, and varies by seconds.

| Pacemaker | Strategy | Faulty window | p99 with 33% |
| --- | --- | --- | --- |
| Monitors test the leader with overdue inputs; a window has a limit of 4.3 s | Serve only the monitors, except the lightest 28% of the weight | 1 to 3 s | 2.3 s |
| | The same, and faulty nodes ignore escalations; all but 15% are served | 8 to 10 s | 15 to 18 s |
| Nodes also nullify when their own inputs are omitted | Also serve all nodes but the lightest 30% | 1 to 2.4 s | 2.8 s |
| | The same, and faulty nodes cast no ballots meanwhile | 1 to 9 s | 8.9 s |
| | The same with 26% | 1.5 to 9 s | 12 s (2.5 to 3.7 s with 9%) |
| | The same with 15% | 1 to 10 s | 6.8 to 9.4 s (1.3 s with 9%) |

- The limit of 4.3 s counted only the time during which a block or an input was outstanding. A leader that answered each monitor in
  time was outstanding for under half of its window.
- Twice the strategy looked harmless because the faulty nodes' own replicas defended the cluster: they saw their inputs omitted, and
  stopped voting for their accomplice. A weak result of an adversary that is built on the honest replica needs a trace before it is
  believed.
- Omitting more weight delays more decisions, but leaves less margin below the third that ends the window. 26% was the best of
  15, 26 and 30.
- A pace of the timeout less 220 ms kept windows longer than 260, 280 or 320 ms did.

## Against the window's clock

Since [window-clock.md](window-clock.md), nothing that a leader proposes changes the length of its window, so there is little to search. This list is by
reasoning; only the first row was run for 1,000 windows.

| Strategy | Effect |
| --- | --- |
| Heartbeats and no block | 1.9 s per window, and each counts as a failure, so the fourth in a row and later ones take longer. This is `DELAYING_LEADER` |
| Blocks that omit some inputs | The same time, but a notarization lowers the timeout |
| Silence | Raises the timeout as fast, for 0.6 s of delay instead of 1.9 |
| Voiding the successor's window | One window in 64 |

## Not tried

Faulty relays and collectors that slow honest windows at the same time; light instead of heavy faulty nodes; blocks that are
kept half full so that nodes take the leader for busy, which needs a member's quota.

## After the rule for ignored inputs

A leader that proposes no input for a timeout after an escalation now counts as silent, which ends the first strategy above, and a window of empty blocks, after about 0.9 s. That restores a bound of
release 0.2.0 for a leader whose proposer is stuck, and leaves the worst case as it was. `DELAYING_LEADER` now sends one block whose parent it withholds, and takes 1.9 s again.

The peak had only been run for 40 windows, which gave 2.6 and 4.6 s. One long run does not fit in memory, so 55 runs of 30 s were pooled, on 13 nodes with 7 to 9% each (`22d88eef`, 45 ms blocks):

| Faulty weight | Windows | p50 | p99 | Longest | Target |
| --- | --- | --- | --- | --- | --- |
| 9% | 1,114 | 216 ms | **4.0 s** | 6.5 s | 3 s |
| 33% | 1,046 | 604 ms | **13.8 s** | 0.5% had no outcome 10 s after their run | 10 s |

Both are missed, while 6/s meets them. In a trace, the 5,700 proposals of one faulty window took 1.05 s of the next honest window, at about 7,500/s with the opening window's ramp. A backlog therefore
outlasts short runs of honest windows, and adds to the next faulty run. The model charges 43 us per signature, more than a node needs now, but machines have not drained faster.

Not tried: a leader's time of 1.1 s, which costs a third more handoffs; a shorter allowance while notarizations are prompt; an opening window that keeps its size through a stall.
