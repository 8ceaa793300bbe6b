# The leader of an idle ledger omits a yes that follows the outcome

**Found by** an independent model-run review of the promises. The manual admitted it, and `LOST_BALLOT` excused it. The node then
appears in tallies and reports as if it had not voted.

**Cause.** A node escalated a set on a decided proposal only if it held a no or an abstention. Under load the next leader records the set,
but an idle ledger keeps its leader.

**Fix.** Every unrecorded ballot is escalated, and the invariant has lost its excuse.

**Tests.** `LateBallotTest.aFaultyLeaderCannotOmitALateChoice` with a yes, and `aRulesYesThatTheLeaderOfAnIdleLedgerNeverGetsIsRecorded`. Both failed before.
The test of a broken link expected a late record after 20 s. It now expects the ballot after 5 s, and a new test, in which no set arrives, expects the late record.

**Cost.** In an idle cluster, a node whose yes is overdue sends it to all nodes.
