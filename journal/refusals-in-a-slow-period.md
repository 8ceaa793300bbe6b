# Refused proposals in a slow period

**Symptom.** On 600 nodes, 109 of 149,932 proposals were refused while the three heaviest paused under delayed votes. Their error codes were not kept, so the cause on 600 nodes is inferred.

**By reading**, the limits on open proposals and a member's share of a block are far above this load, and a node that is not ready answers `unavailable`, which is no refusal. Two paths remain. A member's queue refuses once its proposals
take over a second to open, and the client gave up at half of the lifetime. And an accepted proposal can reach its deadline in that queue.

**Reproduction.** Five nodes, 500 delayed proposals a second for 55 s, and a proxy that raises the one-way delay between nodes from 20 to 300 ms for 36 s. Each run has about 27,500 proposals and its own seed.
The machine had a load of 30 to 190, and the refusals of a run varied from 1,100 to 4,000 where they were counted. Thirteen nodes with a real pause on three cores only starved, and that run is void.

| Client | Node | `overloaded` after 30 s | `overloaded` after 5 s | `deadline_passed` |
| --- | --- | --- | --- | --- |
| Before | Before | 99 | 0 | 9 |
| 1 | Before | 0 | 4 | 46 |
| 1, and a hedge after a quarter of the lifetime (dropped) | Before | 0 | 38 | 47 |
| Before | 2 | 0, 214, 485 | 0, 0, 0 | 0, 0, 0 |
| 1 | 2 | 531, 168, 0 | 15, 4, 0 | 0, 0, 0 |
| 1 and 3, with three times the latency | 2 | 137, 0 | 2, 0 | 0, 0 |
| **1 and 3** | **2** | 0, 0, 0 | 0, 13, 0 | 0, 0, 0 |

1. A proposal that has waited for a quarter of its lifetime is retried first, and the backoff is at most a sixteenth of the lifetime. Newest-first retries had starved those that were refused when the slow period began.
2. Such a proposal also passes its member's backlog in the node. It is sent in addition to the oldest, since only the oldest are checked and dropped.
3. While receipts arrive, the client retries until a quarter of the lifetime remains, or 1.5 times its latency if that is more.

We first took the order for the whole cause, but the first change **showed no gain by itself**: a full queue refuses hundreds at once, and the budget retries about 20 a second. The third change was not run without it.
Only the fourth and fifth rows were alternated. Failures after 5 s, which are those with a deadline of 10 s, occurred only with the first change.
It had put urgent proposals before short lifetimes, which probably caused them. Short lifetimes go first again, and that order was not measured.

| Not built | Why |
| --- | --- |
| Urgent retries outside the budget, or in place of new proposals | The backlog of a large overload would keep the cluster saturated |
| A full queue admits short deadlines | A flood would use them |

**Cost.** After an overload, budgeted retries go on for up to 45 s in place of 30, and a proposal that opens that late can expire instead of being refused. The recovery from an overload was not measured.

**Limit.** A queue that stays full for 5 s still refuses a proposal with a deadline of 10 s, and a slow period of over 45 s those with 60 s.
