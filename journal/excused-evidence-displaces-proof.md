# Excused evidence kept later double ballots out of the ledger

**Found by** an independent model-run test of the evidence fixes. A faulty node contradicted its yes in a late record and rejoined just after it.
Its later double ballots, which no rejoin excuses, then got no entry. A regression of `2b7fa2a1`.

**Cause.** An outbox holds one piece of evidence per offender, epoch and kind, and dropped obsolete pieces only after a block with evidence. A rejoin
now makes a piece obsolete too, and that piece displaced all later ones.

**Fix.** The outbox also drops obsolete pieces after a block with a rejoin. That alone would still lose a double ballot that arrives before the rejoin
is final, so excusable evidence has its own key, in the leader's pool as well.

**Tests.** `ChangedChoiceTest.evidenceThatARejoinHasExcusedLeavesTheOutbox` and `evidenceThatARejoinExcusesDoesNotDisplaceADoubleBallot`. Both failed without the fix.

**Cost.** A node can hold two pieces per offender and epoch in place of one.
