# Quotas

## Problem

Version 1 capped open proposals per member and in total, and nothing else.

- With 22% of the weight paused, a member's 80% proposals filled its 8,192 batches at 50 a second. Its 67% proposals were
  then refused, and so was its ban of the paused node. Five members could do that to everyone.
- A member of weight 1 wrote 1.3 GB to every node in 30 s with proposals that were all rejected.

## Open proposals

| Option | Why not |
| --- | --- |
| A fixed equal share per member and type | 1/980 of the batches with 140 members; one member could not hold a backlog |
| Dynamic thresholds, as in switch buffers: a pair may use as much as is free | It relies on queues that drain. Pairs that fill one after another take 1/2, 1/4 and so on, so 15 pairs, or three members, leave nothing of 32,768. |
| A reserve per type and another per member | A member's stalled type still exhausts that member |
| **A reserve per pair, and limits beyond it** | Chosen. The guarantee is one number that no one else's use can lower. |

All of these were compared on paper only. The reserve of 33 batches lasts 3 s at 11 blocks a second, which covers
proposals that are decided at once. A member whose proposals stay open longer needs the shared part, and a type can take
at most two-thirds of that. Two members who fill all their types can still push everyone down to the reserve.

Decided batches that wait for late sheets no longer count. Time bounds their number, and counting them let fast traffic
use up the limit.

A proposal of several types counts under a type of its own. Under its first type, a stalled 80% change could have used up
the share of a 67% type. Under its strictest type, a change of thresholds would have had to move it.

The counts were first a persistent map by scope, with about 600 updates per block of 300 proposals. With the admission
checks they took 17% of `execute` in a profile of `StateMachineBenchmark`. As arrays that each batch update copies, with
one lookup for a pair within its reserve, they take 6%. The terms of a batch take another 4%.

## Bytes

The buckets are one row, rewritten by each block that charges one: about 35 B per active member. One row per member would
add about 100 rows to the state log of each block at peak, a third more than its value rows.

A bucket stores what is spent and not what is left. A larger budget then applies without touching any bucket, and a full
bucket is dropped. The refill is rounded down at each charge, which loses under 1 B per 300 B charged.

On the wire a quota refusal is still `overloaded`. A new code would have broken old clients, and the refusal is not final:
another node may hold the same proposal until the bucket has refilled.
