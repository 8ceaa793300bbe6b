# Replacing disks one at a time destroyed the history

Found by an independent model-run test of the operator's tools.

**Symptom.** Four nodes were wiped in turn, each after all reported ready. Afterwards no node held the older decisions.

**Cause.** A wiped node starts from a checkpoint and was ready at once, while its backfill takes minutes to days. Pruning waits for
other holders, but nothing did here.

**Fix.** While a node has a gap, it asks every 10 s who holds it. It is not ready until holders with over two-thirds of the weight have
confirmed, or the backfill ends. A third, as in pruning, was rejected: the operator's next step removes another holder, and the rest
could all be faulty. Waiting for every backfill was rejected too, since it would keep each replaced node out of service for days.
A node with a retention period was exempt, which [was wrong](retention-ready-before-backfill.md).

**Test.** `StorageMaintenanceTest.aBackfillIsUrgentUntilTwoThirdsConfirmTheHistoryOrItEnds`, which failed with the condition removed.

**Cost.** Where over a third of the weight prunes, a new archive node is not ready during its backfill. It votes meanwhile.
