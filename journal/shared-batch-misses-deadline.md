# Plain proposals expired behind later deadlines in their own batches

**Found by** an independent model-run test of the [fix to backlogs](atomic-votes-miss-deadline.md). 340 plain proposals shared their batches with 680 atomic ones
that had an hour left. All votes came 6 s before the deadline, and 69 and 147 of them expired in two runs.

**Cause.** One near deadline made the whole batch expiring, so the signer took all of its changes before the next batch.

**Fix.** The signer postpones the ballots of an expiring batch that have extra work and a later deadline, and queues the batch again by that deadline.
A second test lost 416 of 780 proposals behind 585,000 plain ones, so a batch that is older than 1.5 s now postpones plain ballots too. Both cases pass on real nodes.

**Test.** `AtomicBacklogTest.aPlainProposalDoesNotWaitForLaterDeadlinesInItsBatch`: 203 of 250 passed without the fix. `anExpiringProposalPrecedesThePlainBacklogOfItsBatch` failed with its first version.

**Cost.** One more leaf per node for such a batch. Its other proposals are decided at the usual rate of a backlog, not at six times that.
