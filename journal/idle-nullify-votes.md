# An idle cluster keeps sending nullify votes

**Suspected** after a model-run test of delays, which saw about 23 a second. It is reproduced, and breaks no promise.

**Cause.** In a period of delays, nodes with under a third of the weight can time out on a leader that the others keep. An idle window never ends, and
votes have no acknowledgment. Each such node therefore resends its vote to all nodes every 2 s, and asks one peer for certificates twice per timeout, until the window ends.

**Simulator.** 36 runs of 4 to 16 nodes had 40 s of delays of up to 4.9 s. Three were still sending a minute later: 1.5, 1.5 and 37 votes a second in all.
No run had a block or a view change later than 15 s after the delays. Real processes were not run.

**Failed attempt.** A node resent its vote only while the window had work, or its leader was silent or known to be replaced. That silenced all 36 runs.
But after a partition of all nodes, the lost votes were never resent and the window did not end. `SplitOffenseTest.claimsMeetAfterAPartitionWithoutAQuorum`
then lacked its offense entry. A node cannot tell that case from being in a minority, so the resends stay.

**Tests.** `IdleTest.aMinorityResendsItsNullifyVotesAtABoundedRateWithoutWrites` and `lostNullifyVotesAreResentWhenTheWindowNeedsThem`.
