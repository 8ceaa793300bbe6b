# Timely ballots waited for overdue ones

**Found by** an independent model-run test of the fixes to backlogs. The votes on 2,000 large proposals ended 1 s before their deadline. Seven small atomic proposals
then expired too, although their votes came 5 to 19 s early.

**Cause.** The signer takes expiring batches by deadline, so the ballots whose deadline had passed came first.

**Fix.** It [postpones](shared-batch-misses-deadline.md) the ballots whose deadline precedes the next block's time. It still signs them, in case its clock is fast.
With that alone, four proposals still expired on real nodes, behind the sets that were signed before the deadline. A leader now excludes overdue sets from its limit for expiring ones.
In three reruns all 14 proposals passed, but once only about 50 ms before a deadline.

**Test.** `AtomicBacklogTest.aTimelyBallotDoesNotWaitForOverdueOnes`. Without the fix the timely proposal was decided after all 1,500 others, though still in time.
`BallotPoolTest.overdueSetsDoNotUseTheLimitOfExpiringOnes` failed without the leader's part.

**Cost.** One deadline lookup per unsigned ballot of an overdue batch.
