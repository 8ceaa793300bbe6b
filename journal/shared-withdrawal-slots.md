# One member's withdrawals get another's refused

**Found by** a model-run review, and then in one run of an independent model-run test of the core.

**Symptom.** During one member's flood, 83 of another member's 100 withdrawals got 429.

**Cause.** All members share a node's 4,096 held withdrawals.

**Fix.** A member may add a withdrawal only while it holds fewer than remain free, as in the API's shared limits. A fixed share of 4,096 by the member count would leave
a few per member on a large ledger. A repeat of a held withdrawal is never refused.

**Cost.** One member alone gets 2,048 slots.

**Test.** `OutboxTest.oneMembersWithdrawalsLeaveCapacityForAnother`, which failed without the fix.
