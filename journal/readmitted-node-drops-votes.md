# A readmitted node never signed its acknowledged votes

**Found by** an independent model-run test of operator tools. All nodes restarted together, and one was then removed and added again while
it ran. It was ready, but did not repeat its yes on an open proposal, and did not record an acknowledged late no.

**Cause.** A resumed node must commit a rejoin before such choices. Only the previous epoch's recovery attempt said that one was still due,
and an epoch without the node has no attempt. Nothing then submitted the record. The journal audit ended there too.

**Fix.** `Recovery` keeps that fact across such epochs. The same run now records both votes.

**Test.** Seen failing without the fix: `RestoredVoterTest.aResumedNodeVotesOnAnEarlierProposalAfterItsReadmission`.

**Cost.** None.
