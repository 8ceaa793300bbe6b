# A backlog delayed the ballots on old proposals after a boundary

Found by an independent model-run test of the ledger. Behind 32,000 proposals of 16 KB, a proposal with enough votes expired 8 s after a
boundary, and the operator's routes answered 503 meanwhile. By reading, frequent boundaries starved the oldest proposals in the same way.

**Cause.** Each epoch visited its batches newest first, at a pace that counted the bytes of values which the visit does not read.

**Fix.** Every other visit takes the batch with the first deadline, and the signer puts those ahead of the rest of the backlog. The pace
counts positions. The operator's routes wait only for batches that this process has never shown to its policy.

**Tests.** Seen failing without the fix: both tests of `BacklogOrderTest`.

**Cost.** Recent batches get half of the visits. Speed was not measured.

## Thousands of batches with one deadline

In the simulator, 375 of 7,000 proposals that were submitted 60 ms apart still expired, with a boundary under 6 s before their one deadline.

**Cause.** The walk took 32 batches at a time, at least 20 ms apart, however near their deadline was.

**Fix.** Batches within 10 s of a deadline skip that pace, and fill each step of the replica. New batches still go first.

**Test.** Seen failing without the fix: `CarriedBacklogTest.anExpiringBacklogIsSignedAgainWithinTheMargin`, with 8,000 batches.

**Cost.** Such a step visits up to four times as many batches. Its duration was not measured.

**Still open.** Of 20,000 such batches, 10,107 expired (`knownIssueABacklogExpiresBeforeItsBallotsAreSignedAgain`). An attempt that also began each further step after 1 ms
still let 3,495 expire, and was reverted. By arithmetic, no pace suffices: a block records ballots on 512 batches, so the 81,920 that the quotas allow need 160 full blocks,
and a signer's tokens allow fewer in a large cluster. A fix needs ballots that outlast a boundary, which changes signed bytes.
(`CarriedBacklogTest` has 8,000). A faster walk would only move that bound, and was not tried. A fix needs ballots that outlast a boundary, which changes signed bytes.

## Under rules version 4

A boundary voids no ballot, so nothing is signed again. All of 20,000 pages pass in `CastingBacklogTest.twentyThousandPagesPassAfterABoundary`,
which failed with a planted boundary that empties the tallies.
