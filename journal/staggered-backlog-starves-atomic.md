# A plain backlog with staggered deadlines starved atomic proposals

**Found by** an independent model-run test of the [postponed ballots](shared-batch-misses-deadline.md), which caused it. With 450,000 plain deadlines spread over 40 s,
five small atomic proposals expired despite votes 6 to 20 s early.

**Cause.** A plain batch signed only the ballots within 10 s of their deadlines, so it was expiring again at once, and plain batches go first.

**Fix.** It signs those within 20 s. On real nodes, the five then passed, and nothing expired.

**Test.** `AtomicBacklogTest.staggeredPlainDeadlinesDoNotStarveAnAtomicProposal` failed without the fix. Its signers take 100 ms.
A draft with 250 ms failed with the fix too, and that cause was not traced.

**Cost.** A plain proposal can wait for those of other batches that have up to 20 s left.
That made proposals expire, so [another fix](expiry-behind-later-plain-deadlines.md) replaced this one.
