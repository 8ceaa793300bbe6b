# A start from a checkpoint dropped unrecorded ballots

**Found by** an independent model-run test of restarts. A node stopped with a signed, unrecorded `no` and an unanswered question to its webhook, and returned 205,000
entries later. Neither got a ballot, and the operator's `no` was refused as `decided`.

**Cause.** The node turns such choices into late records, and asks its policy again, when it sees their batch close. A checkpoint skips that block.

**Fix.** Before the import, the node writes to `policy-questions` the positions of its journal's batches that the stored state or the block log shows without a ballot.
Once the backfill holds their outcomes, it casts the journal's choice if the chain lacks it, and otherwise asks the policy. Batches that a lost journal
may have known are left out.

**Tests.** Seen failing without the fix: `PolicyEngineTest.theJournalsBatchesGetBallotsIfACheckpointSkipsTheirClosing`.
`LedgerSyncTest.reportsACheckpointBeforeItReplacesTheState` checks the order.
One rerun with real processes passed.

**Cost.** Before a checkpoint, one tally read per batch of the journal. Not measured. No format changed. The ballots wait for the backfill, and miss a deadline that comes sooner.
