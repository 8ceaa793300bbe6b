# A checkpoint on an empty data directory dropped a separate signer's ballots

**Found by** an independent model-run test of checkpoints, in 2 of 2 runs. A node's data directory was replaced, and its signer kept the journal. After a checkpoint and
a complete backfill, none of 16 signed `no` ballots was recorded. Nor was a `no` that a boundary had voided, and questions on closed batches were not repeated.

**Cause.** [The list of unrecorded batches](checkpoint-drops-late-ballots.md) takes its headers from the stored state and the block log, which are both empty.
The journal's sheets become retained sheets, which bind the node and are never sent.

**Fix.** Before the import, `OpeningResolver` keeps the opening hashes of the journal's batches that have no header. It looks them up every 5 s, and adds a row to
`policy-questions` once the backfill holds the block. The row then gets the same checks against the journal and the chain as any other.

**Test.** Seen failing without the fix: `CheckpointChoicesTest.anEmptyDataDirectoryKeepsTheSignersUnrecordedBallots`.

**Cost.** One index lookup per unresolved hash every 5 s; that of an abandoned block stays until a restart, or for 30 days. Not measured. No format changed.

**Still open.** The hashes are only in memory, so a restart before the backfill reaches their blocks still drops the ballots
(`knownIssueARestartDuringTheBackfillDropsTheSignersUnrecordedBallots`). Storing them needs a new row type in `policy-questions`, which was not tried.
