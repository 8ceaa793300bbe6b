# One member's withdrawals get another's refused

**Found by** a model-run review, and then in one run of an independent model-run test of the core.

**Symptom.** During one member's flood, 83 of another member's 100 withdrawals got 429.

**Cause.** All members share a node's 4,096 held withdrawals.

**Still open.** No fix has been tried. The refusal is explicit, and a client can repeat the withdrawal.

**Test.** `OutboxTest.knownIssueOneMembersWithdrawalsFillANode`.
