# Honest nodes forwarded the votes of old epochs without end

**Found by** an independent model-run test of the [queue for old epochs](old-epochs-hide-ballot.md), which caused it. After one vote for each of 20 old epochs,
seven idle nodes sent 200 messages a second, and wrote their claim logs every second.

**Cause.** A waiting vote replaced another old epoch's exchange. That exchange's votes were then new again, so they were forwarded and queued again.

**Fix.** Only ballots wait for an old epoch's exchange.

**Test.** `DurableClaimTest.theVotesOfManyOldEpochsAreNotForwardedForever` failed without the fix. The case on real nodes passes.

**Cost.** A vote on a block that is over 8 epochs old is dropped while four other old epochs are open, as before the queue.
