# One SIGKILL erased the proof of a double ballot

Found by `bin/faults run --seed 2 random`, and shown by an independent model-run test of histories. A node sent yes and no to two nodes,
one of which was killed 0.3 s later. No offense was recorded.

**Cause.** A set stayed only in memory for 1 to 3 s, and the claim log was written twice a second and rarely synced. Early votes and
the claims of the next epoch were never written. The manual had been changed to excuse this.

**Fix.** Every claim is appended at the end of the step that reads it, and the writer syncs after each batch. Arriving sets go to a file of their own,
which a checkpoint replaces every 2 s with those still pending. Evidence that the ledger lacks, submitted or formed, is written again with each generation.

Writing the sets to the two generations was rejected on paper: a restart would read back a minute of recorded sets, which would fill the budgets.

**What remains.** A process that dies between reading a signature and the end of the write has it nowhere else, so no design closes that window.

**Test.** Seen failing without the fix: `DurableClaimTest.claimsSurviveARestartRightAfterTheirArrival` (kill, power loss and stop after 10 ms),
`aPendingBallotSurvivesTheCheckpointsOfABusyHolder` and `aBallotOfTheNextEpochSurvivesARestart`. The simulator now loses claims for one sync latency, and
its runs with crashes check `EVIDENCE_DELAY`. `HolderCrashScenario` aims crashes at the holders, and a planted fault shows that the check fires.
One case of `RecoveryTest` cuts a journal back by hand, and now deletes the claims too, which exposed that cut.

**Cost.** A leader or relay encodes and writes every set that it receives. Every node syncs the claim log as often as its disk allows while
votes or certificates arrive. No vote waits for that, but it shares the disk. Not measured. The log has new record types, and the file `pending`.
