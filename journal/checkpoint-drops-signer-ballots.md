# A checkpoint on an empty data directory drops a separate signer's ballots (open)

**Found by** an independent model-run test of checkpoints, in 2 of 2 runs. A node's data directory was replaced, and its signer kept the journal. After a checkpoint and
a complete backfill, none of 16 signed `no` ballots was recorded. Nor was a `no` that a boundary had voided, and questions on closed batches were not repeated.

**Cause.** [The list of unrecorded batches](checkpoint-drops-late-ballots.md) takes its headers from the stored state and the block log, which are both empty.
The journal's sheets become retained sheets, which bind the node and are never sent.

**Test.** `CheckpointChoicesTest.knownIssueAnEmptyDataDirectoryDropsTheSignersUnrecordedBallots`.
