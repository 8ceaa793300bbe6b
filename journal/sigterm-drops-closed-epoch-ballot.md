# SIGTERM erased a ballot of the epoch that had just ended

Found by an independent model-run test of histories. A no that contradicted a counted yes of the last epoch got no entry after a clean restart of its holder.

**Cause.** The shutdown wrote the recent sets of the current epoch only.

**Fix.** Sets of every epoch are written on arrival. The shutdown writes one checkpoint over all exchanges, in `ClaimRouter`.

**Test.** Seen failing without the fix: `DurableClaimTest.aBallotOfAClosedEpochSurvivesARestart`, in two of its three cases.

**Cost.** That of kill-erases-double-ballot.md.
