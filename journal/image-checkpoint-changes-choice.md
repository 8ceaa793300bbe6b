# An image and a checkpoint change a choice on decided proposals (open)

**Found by** an independent model-run test of checkpoints, in 2 of 2 runs. After its image was taken, a node voted no on a batch. An epoch ended, 205,000 entries followed,
and one proposal of the batch stayed open. The restored node took a checkpoint, asked its webhook about the decided proposals too, and signed abstain.
No outcome changed, and no offense was recorded.

**Cause.** The checkpoint skips the blocks with the node's signatures, and the boundary has emptied the tallies. So nothing shows that the journal is stale,
and the policy does not read the chain for a batch that is still in the state.

**Test.** `CheckpointChoicesTest.knownIssueARestoredNodeChoosesAgainOnDecidedProposals`.
