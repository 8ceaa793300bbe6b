# A negative monotonic clock stopped the checkpoints of the claim log

**Found by** a new simulation test: a restarted node loaded padding that it had dropped 140 s earlier, which displaced a new ballot.

**Cause.** The time of the last checkpoint started at 0, but a monotonic clock has no fixed origin. While it was negative, no checkpoint was due.
`pending` was then never replaced, and its quota never renewed. Only the simulator was affected, since a real node's clock starts at 0.

**Fix.** The interval starts with the process.

**Test.** `DurableClaimTest.oldBallotsLeaveTheBudgetsToNewOnes` with a restart, seen failing without the fix. **Cost.** None.
