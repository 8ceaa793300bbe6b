# Timely proposals expired behind plain ones with 20 s left

**Found by** an independent model-run test of [an earlier fix](staggered-backlog-starves-atomic.md), which caused it. Of 1,012 proposals whose votes came 6.5 s early,
222 expired. They shared their batches with 780,000 that had 20 s left.

**Cause.** An expiring batch signed every plain ballot within 20 s, so the last batch waited for nearly the whole backlog.

**Fix.** The horizon is 10 s again. Atomic proposals had starved because plain batches always went first, so expiring extra work now starts the set that follows
one with a plain batch. A batch with at most 16 unsigned ballots postpones no plain one.

**Failed attempt.** Without that last rule, the simulated case with signers of 250 ms did not settle in 30 s. On real nodes at a load average of 315, 13 proposals still expired with that draft.

**Tests.** In `AtomicBacklogTest`, seen failing without the fix: `anExpiringProposalPrecedesThePlainBacklogOfItsBatch` with 13 s, and
`staggeredPlainDeadlinesDoNotStarveAnAtomicProposal` with 250 ms. In one rerun with real processes, all 1,012 passed within 2.7 s.
The staggered case was not rerun on them.

**Cost**, by the code. While both kinds are expiring, plain ballots can lose up to every second set.
