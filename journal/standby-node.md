# A standby for each proposal

## Problem

The p99 is set by any 1% of the load, and the busiest member sends 6% of it to each of its three nodes. We compared each proposal's
latency with the median of all that were submitted in the same 40 ms, which removes what the leader and the blocks add. At 600 nodes:

| Run | Excess at the p99 | Proposals with over 150 ms of excess, by generator |
| --- | --- | --- |
| `unanimous`, two runs | 268 and 141 ms | 1.0 to 4.3%; 0.2 to 2.5% |
| `independent` | 187 ms | 0.8 to 3.9% |
| The three heaviest nodes throttled | 931 ms | 3 to 26% |

So the accepting node alone would miss a p99 of 480 ms. The client left a node after 300 ms of silence or 450 ms of lag, and most
stalls are over by then. A stall hurts twice: before the node has forwarded a proposal, and when it should send the receipt.

## Options

Only the last was built. The other figures are arithmetic.

| Option | Verdict |
| --- | --- |
| Send every proposal to two nodes | Covers both. It doubles the leader's 2,300 submission messages a second, and the receipts, which have 100 KB under independent votes |
| Hedge at the 95th percentile of the latency | A stall before forwarding then costs twice the latency. Under slow webhooks that percentile is 5 s |
| Faster pings, and a lower limit on lag | 40 pings a second per stream. A small lag is common, and would move thousands of open proposals that are not decided |
| Rank nodes by their mean latency | Avoids a slow machine, but not a pause of a fast one |
| **Acknowledge each submission, and let a second node report the decision** | Chosen. It costs three small frames per proposal and nothing at the leader, and needs no model of the latency |

## Design

- The node acknowledges after its replica has taken the proposal. A pong would show only that the API thread runs.
- The client waits for the least recent round trip plus a delay, from the node's last answer, so its own burst is no stall.
- The standby is asked to watch only after the acknowledgement, so a refused flood costs it nothing. It sends 32 bytes and no receipt.
- The delay is a twelfth of the smoothed latency, and at least 20 ms. A fixed 30 ms would have resent about a tenth of the proposals
  under slow webhooks, where the median node's acceptance had a p99 of 124 ms and each extra receipt is expensive.
- Tokens come from receipts, 0.15 each, so a cluster that decides nothing gets no extra load.
- The node that was late stops being the first choice for 10 s, or until the other one is late. There is no score: the time at each
  node is proportional to the time between its stalls. A heavy node thus sheds its clients when it leads or relays.

The first version preferred the standby on its report alone. A faulty second node could then report every proposal at once, get the new
ones, acknowledge them and drop them. It now needs a verified receipt that came first, and a lost hedge suspends all preferences for 60 s.

A stream that takes over gets proofs until it switches to [shared blocks](receipt-path.md). That switch now happens after 1.5 MB, and
not at the end of the second.

Pings are now 250 ms apart, not 100, since they no longer protect the latency. They were most of a light node's API thread.

Not covered: a node that stalls after it has forwarded a proposal to a leader whose window then ends without it.

## Result

Six local nodes at 500 proposals/s, on a shared machine with a load average near 35. A node without weight, which took a fifth of the
proposals, was stopped for 200 ms every 2 s. The clients alternated, for 12 s each; p50 and p99 in ms:

| Client | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Release 0.2.0 | 59, 227 | 68, 254 | 61, 243 |
| With the standby | 68, 120 | 68, 107 | 111, 193 |

At 600 nodes under `unanimous`, one run with other changes of the same build: 0.01 to 0.27% of a generator's proposals had over 150 ms of excess, and
the excess at the p99 was 100 ms. Under `independent` these were 0.4 to 1.1% and 136 ms. Much of the rest is the spacing of blocks.
