# A faulty leader could expire a whole backlog at once

**Found by** reading the code, after [honest leaders had done it](withdrawals-expire-backlog.md) and nodes had run out of memory.

**Symptom.** In the simulator, a leader's block withdrew from 200 overdue batches, where the limit is 64, and the nodes committed it.
By the code, 256 withdrawals can expire 512 MiB, or a million proposals, which is more than a stored block may hold.

**Causes.**

1. Only leaders applied `ExpiryBudget` to withdrawals.
2. The load limits a block's ballots to 32 MiB and 65,536 proposals, so one such block fits into memory. But a node executed each block as soon as it
   had the parent, and its budget counted only bodies. A leader can send 12 views ahead, so small blocks could multiply that amount.

**Fix.** Block validity is unchanged.

1. A node admits a proposed block's inputs first, which decides nothing. If the withdrawals exceed the budget, it nullifies the view, and executes
   the block only if that or a descendant is notarized. A voter charges a subset of the batches that the leader charged, so no honest block fails.
2. While the executed blocks of peers hold 32 MiB of decisions, a node executes only blocks at the current view and certified ones.

| Alternative | Why not |
| --- | --- |
| Make such a block invalid | A stored chain can hold one |
| Apply the first rule under rules version 2 too | Honest leaders of `2ccc73b2` build such blocks. One upgraded node that a quorum needs would end each of their windows. Version 2 has no bound on a faulty leader's work either. |
| Charge ballots to the budget | A set is recorded whole, so its timely ballots would wait for the backlog |

**Tests**, seen failing without the fix: both of `ExecutionLimitsTest`, and `BlockMemoryTest.aBlockWhoseWithdrawalsExpireAWholeBacklogEndsItsWindowAtOnce`.
No faulty leader was run as a real process.

**Cost.** Beyond 32 MiB of uncommitted decisions, a node votes on one block per notarization.

**Still open.** Under rules version 2, nodes vote for such a block (`Version3RulesTest.aVoterAppliesTheExpiryLimitToWithdrawalsFromVersion3On`).
