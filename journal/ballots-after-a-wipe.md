# Voting on a long-open proposal after a wipe

## Problem

A node without its journal cannot know what it signed on the batches that were open. Its member could not vote on a 14-day
proposal until some unrelated change ended the epoch.

## Options

| Option | Verdict |
| --- | --- |
| Vote once all peers have answered that they hold no ballot | A faulty leader can keep the lost ballot, and show it later to get the member accused. |
| Ballots name a restart count, and conflict only within one | Changes every signed ballot, splits identical sheets into several aggregates, and lets a faulty node change its vote without evidence as often as it likes. |
| The member proposes an empty change, and the others approve it | Bounded, but one member's right to vote would depend on the others' policies. |
| Each rejoin ends the epoch | Every restart would cost an epoch, and receipts carry the epoch transitions. |
| **The node requests an epoch when it has a choice that it cannot sign** | Ballots conflict only within an epoch. No new signed format: the request is a rejoin record with a fixed nonce. |

## The bound

A limit per node lets 200 light faulty nodes force 200 epochs per period. A limit for all nodes together cannot starve anyone,
because any boundary serves every node that waits. One token bucket in block time allows three requests, then one a day:
at most 368 epochs a year, each with its requester's signature in a block.

A boundary empties the tallies, and honest nodes sign their choices again. A ballot of a node that is down is missing until that
node returns, so a faulty node can delay such a proposal, once a day. Requiring all recorded voters to be present would let one
faulty voter block every request.
