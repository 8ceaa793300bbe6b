# Restored nodes reported ready without their last blocks

**Found by** an independent model-run test on real processes. Three of four nodes restored a backup and kept their journals. All were ready, nothing
committed, and nothing said that the stopped fourth node held the only copy of confirmed decisions.

**Cause.** Recovery compared only the epoch of the journal's floor with the ledger.

**Fix.** While the ledger is below the floor's view, the node is `catching_up`, and its recovery status and log name the missing blocks. It still
votes, since [waiting for that view can halt the ledger](restart-permission.md#a-ledger-below-its-journal) after a power loss.

**Test.** `RestoredDiskTest.aLedgerBelowItsJournalsViewIsNotReadyAndNamesTheCause` failed without the fix.

**Real processes**, one run each. The case and its control pass.

**Cost.** Not measured. Only [a failed read barrier](restored-cluster-status.md) shows a gap above the floor. The floor follows the last synced window, or lags by one window per 512 journaled batches.
