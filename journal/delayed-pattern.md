# Vote patterns through real policies, and the scripted run

## Problem

The benchmark's ballots came from a policy built into the node, which answered at once. It hid the collapse under late
answers, and `policy.devnet: true` made a real ledger's node approve everything.

## Patterns as rules

A check of the ledger's name would have kept the switch. Removing it was simpler: a devnet writes one policy file per node.
The rules need a random draw that the generator can repeat. CEL has no hash and traps on overflow, so the node offers 31 bits
of the ID as `id_hash`, and each node's file has its own `(a * id_hash + b) mod (2^31 - 1)`. Two nodes' no votes coincide on 1%
of proposals, as independent ones do. Each rule tests the key's prefix first.

## The deciding answer

Latency under `delayed` counts from the answer that completes the outcome.

| Option | Result |
| --- | --- |
| Subtract the planned delay from the raw latency | Leaves the time until the webhook is asked, a whole consensus round, in the figure |
| Log every answer | 1.8 million entries a second at 600 nodes |
| **Log the answers to one proposal in `nodes / 20`** | Chosen: 100 proposals and 60,000 entries a second at 600 nodes, so 4,000 samples in 40 s, of which 400 are at 80% |

The report sorts a proposal's answers and replays the tally. The ID selects the sample by bits that decide nothing else.

With 5% silent and 5% no votes, some 80% proposals can neither pass nor be rejected, and would expire after 60 s. That would
add a minute to each run and exceed the pattern's 3% of expiries, so the generator draws another nonce. This slightly lowers
the share of proposals with many no votes.

A hinged proposal needs a set of nodes that falls short by less than one light node's weight. Adding nodes heaviest first while
the sum stays below the requirement gives one: every node that was skipped is heavy enough to close the gap.

## One command on every host

Hosts follow one timetable by their clocks. A coordinator would let a step wait for the previous one to drain, but it would be
a remote command channel, and one collapsed step could take the whole time limit. The cost is that a miss can spill into the
next step, so the steps that can overload come last, and `--steps` repeats one alone.

`bench` calls a proposal unreachable while a node is not ready. For the pauses that would excuse the time of catching up, which
is the fault to be measured, so the scenarios use the planned interval instead.

The highest rate is not searched for, because a search needs feedback: 15 minutes leave room for two fixed rates of 60 s.
