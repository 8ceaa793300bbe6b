# A checkpoint on an empty data directory dropped a separate signer's ballots

**Found by** an independent model-run test of checkpoints, in 2 of 2 runs. A node's data directory was replaced, and its signer kept the journal. After a checkpoint and
a complete backfill, none of 16 signed `no` ballots was recorded. Nor was a `no` that a boundary had voided, and questions on closed batches were not repeated.

**Cause.** [The list of unrecorded batches](checkpoint-drops-late-ballots.md) takes its headers from the stored state and the block log, which are both empty.
The journal's sheets become retained sheets, which bind the node and are never sent.

**Fix.** Before the import, `OpeningResolver` keeps the opening hashes of the journal's batches that have no header. It looks them up every 5 s, and adds a row to
`policy-questions` once the backfill holds the block. The row then gets the same checks against the journal and the chain as any other.

**Test.** Seen failing without the fix: `CheckpointChoicesTest.anEmptyDataDirectoryKeepsTheSignersUnrecordedBallots`.

**Cost.** One index lookup per unresolved hash every 5 s. Not measured. No format changed.

## A restart during the backfill

The hashes were only in memory, and the first new floor released their sheets. With real processes, one SIGKILL during the backfill lost all of four signed ballots and four questions.

**Fix.** The journal keeps a sheet until the policy has stored its row, and every start derives the hashes again. A hash is given up only when its view is final and no block is missing.
Retained sheets could not serve, since they omit a batch without a choice.

**Tests.** Seen failing without the fix: `CheckpointChoicesTest.aRestartDuringTheBackfillKeepsTheSignersUnrecordedBallots`.
`OwnBallotsTest.theJournalKeepsAClosedBatchWhileThePolicyNeedsItsSheet` covers the release. One rerun recorded all eight.

**Cost.** Those sheets stay in the journal during the backfill. No format changed.
