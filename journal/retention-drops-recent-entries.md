# Retention dropped entries that were seconds old

Found by an independent model-run test of the operator's tools.

**Symptom.** After a proposal of three days closed, a node with `retention_days: 1` answered 503 for every entry up to that outcome.

**Cause.** An entry is pruned with the oldest block that its state refers to. The cutoff time was applied only to that block.

**Fix.** A file is pruned only if the last entries that go with it are older than the cutoff too.

**Test.** `StorageMaintenanceTest.keepsRecentEntriesThatWereAddedWhileAnOldProposalWasOpen`, which failed without the fix.

On real processes the three reads now succeed. That case required the node to prune, which it now rightly does not, so a copy without
that requirement was run.

**Cost.** A node keeps up to the longest recent proposal's duration beyond its period.

The case of [the denied outcome](missing-history-denies-outcome.md) no longer prunes either, because its last batches close only three days later. It passes with two more
proposals, 12 s apart, before the clocks advance.
