# Votes on many atomic proposals missed the margin

Found by an independent model-run test of the fixes to backlogs. All operators voted over 5 s before the deadline of one plain proposal and
400 proposals of 1,100 changes. Over 200 expired, and the plain one with them.

**Cause.** A block decides about 2,048 changes of a backlog, and the signer took the newest batch first, whatever it cost.

**Fix.** In a backlog, batches without atomic or governance proposals are signed before the others.

**Test.** Seen failing without the fix: `AtomicBacklogTest.aPlainProposalDoesNotWaitForNewerAtomicOnes`.

**Cost.** Old atomic proposals wait for a plain backlog. Not measured.

**Still open.** The atomic proposals still expire (`AtomicBacklogTest.knownIssueAtomicProposalsExpireDespiteTheMargin`), as does a plain one
that shares a batch with them. A limit of 12,288 per block was tried in the simulator: 0 of 300 expired, and 10 of 550. It was not kept, since it makes
every block of a backlog six times as costly, and only moves the size at which 5 s are too few.

No constant can fix it. A proposal passes only in a block from before its deadline, a block's work is bounded, and the quotas admit thousands of such
proposals with one deadline. A fix needs a rule that either refuses them or lets timely ballots decide after the deadline. Each changes a promise.
