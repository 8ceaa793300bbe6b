# Votes on many atomic proposals missed the margin

Found by an independent model-run test of the fixes to backlogs. All operators voted over 5 s before the deadline of one plain proposal and
400 proposals of 1,100 changes. Over 200 expired, and the plain one with them.

**Cause.** A block decides about 2,048 changes of a backlog, and the signer took the newest batch first, whatever it cost.

**Fix.** In a backlog, batches without atomic or governance proposals are signed before the others.

**Test.** Seen failing without the fix: `AtomicBacklogTest.aPlainProposalDoesNotWaitForNewerAtomicOnes`.

**Cost.** Old atomic proposals wait for a plain backlog. Not measured.

**Still open.** The atomic proposals still expire (`AtomicBacklogTest.knownIssueAtomicProposalsExpireDespiteTheMargin`), as does a plain one
that shares a batch with them. A higher limit per block was not tried: it would only move the size at which 5 s are too few.
