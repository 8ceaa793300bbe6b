# A crash of all nodes lost a conflict that the chain held

Found by a model-run reading of the manual and the code, which excused it.

**Cause.** Execution reported the conflict in memory only, and a restart does not execute committed blocks again. Leaves on closed
batches also passed through budgets that their signer could fill.

**Fix.** The store writes `BallotChecks` atomically with the block. `ChainConflicts` works through them from a cursor, which the claim
log writes after the evidence. Without a cursor it starts at the first row.

**Test.** Seen failing without the fix: `ChainConflictTest`, for an open and a closed batch. It deletes every claim log.

**Cost.** An index row for each block with such ballots, which earlier releases ignore, and one index seek per kind and commit. Blocks that an earlier
release stored have no rows. Not measured.
