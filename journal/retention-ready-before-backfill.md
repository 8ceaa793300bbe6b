# With retention, replacing disks one at a time destroyed the history

**Found by** an independent model-run test of the operator's tools, on real processes.

**Symptom.** Four nodes with `retention_days` were wiped in turn, each after all were ready. Afterwards no node held most blocks.

**Cause.** The [wait for a backfill](ready-before-backfill.md) exempted such nodes, and nothing checked that an archive existed. A confirmation also outlived the removal of its nodes.

**Fix.** Such a node waits for its backfill, or for two-thirds of the weight, like any other. Every node asks again in each epoch.

A first fix asked only for the third that allows pruning. But the holders of a gap do not read it first, so an independent model-run test lost a block
with one flipped bit on one of two archives. Reading it would cost every archive a scan of the ledger for each replaced disk.
Asking every 10 s was rejected: a backfill can take days, and each lost answer would end the node's readiness.

**Tests.** In `StorageMaintenanceTest`, `aBackfillIsUrgentUntilTwoThirdsConfirmTheHistoryOrItEnds` and `theHoldersOfAGapMustConfirmItInEachEpoch` failed without the fix.

**Real processes**, one run with 400,001 decisions. No node lacked a block when it became ready.
The case with the flipped bit lost no block in five attempts, and its audit passed.

A holder still reads only the gap's last block and later ones, while a pruning node has its whole range read. But no node has a third of the weight,
so two-thirds leave two holders after the next replacement. Losing a block takes a fault on each of them.

**Cost.** Without such archives, a replaced node is not ready during its backfill. It votes meanwhile.
