# An image and a checkpoint changed a choice on decided proposals

**Found by** an independent model-run test of checkpoints, in 2 of 2 runs. After its image was taken, a node voted no on a batch. An epoch ended, 205,000 entries followed,
and one proposal of the batch stayed open. The restored node took a checkpoint, asked its webhook about the decided proposals too, and signed abstain.
No outcome changed, and no offense was recorded.

**Cause.** The checkpoint skips the blocks with the node's signatures, and the boundary has emptied the tallies. So nothing shows that the journal is stale,
and the policy does not read the chain for a batch that is still in the state.

**Fix.** Before the policy sees a decided position of an earlier epoch's batch, `EarlierBallotChecker` reads the chain. With a ballot from the deciding epoch or later,
the node makes no choice. A ballot that a boundary voided is cast again. A proposal that is still open does not wait, and can get another choice, as after a lost journal.

**Tests.** Seen failing without the fix, in `CheckpointChoicesTest`: `aRestoredNodeKeepsItsRecordedChoicesOnDecidedProposals` and `onlyDecidedProposalsWaitForTheBackfill`.

**Cost.** One read of the batch's ballots per such position, after any restart. Not measured. These late ballots wait for the backfill. No format changed.

## A late record of the current epoch

A batch of the current epoch was not checked, since its tally shows the node's sheets. But no tally shows a late record, so in a unit test the policy chose again.

**Fix.** Every batch that was final at the start is checked. In the current epoch, only a proposal with a late record needs the read, unless a backfill is running.

**Test.** Both cases of `aRestoredNodeKeepsItsLateRecordOnABatchOfTheCurrentEpoch` were seen failing without the fix. It was not run with real processes.

**Cost.** After a start, one index lookup per decided position of those batches on which the node has no choice.
