# A crash lost an unrecorded yes

**Found by** a model's reading of [the fix for two other crashes](crash-loses-late-ballot.md), and shown in a unit test. If a process ended between the commit that closes
a batch and the journal's next sync, its signed and unrecorded yes never became a late ballot.

**Cause.** A start left out the yes choices of the journal's closed batches, because the check of each position reads the batch's ballots.

**Fix.** A start lists every position. One read per batch then removes those on which a block of the current epoch holds the node's ballot, and only the others get their own check.

**Tests.** In `JournalBatchesTest`, `aCrashJustAfterABatchHasClosedLosesNoUnrecordedYes` was seen failing without the fix. `aStartReadsNoDecisionOnWhichTheEpochHoldsItsBallot` bounds the reads.
The crash was not run with real processes.

**Cost.** A start writes a row of `policy-questions` for each of those batches, and the policy thread reads up to 32 blocks for each. No format changed.
