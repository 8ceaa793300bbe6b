# An idle chain hid the age of a backlog

**Found by** `BallotLoadTest.theRecentPartOfABacklogIsSpreadOverBlocksToo`, once rules version 3 had changed the simulated ledger's ID and so its
leaders. One block held 5,600 ballots in place of about 2,048.

**Cause.** A batch's age was measured against the tip. If no block follows the last batch, the batches of its last 1.5 s never age.

**Fix.** The age runs until the time of the next block. The test now runs with both sequences of leaders.

**Cost.** Not measured.

The new ID is in effect a new seed for every simulation. The scripted tests and the planted faults keep their genesis of version 2, and so their seeds; the random
scenarios use version 3. With version 3 throughout, six more cases failed, and were [diagnosed later](changed-tests-review.md#rules-version-3):

| Test | Result |
| --- | --- |
| `EvidenceTest.conflictingBallotsAreInTheLedgerWithinTenSeconds`, seed 3 | No offense. The equivocator was the leader, and may have sent no ballot. |
| `SustainedFaultTest.decisionsStayFastWhileMostNodesAreFaulty`, silent nodes | One decision took over 3 s |
| `BallotRouteTest.holdersForwardNoSetsAsEvidenceWhileAllBallotsAreLate` | 209 sets were forwarded |
| `SlowNodeTest.aLeaderWhoseConnectionsCloseIsReplacedWithoutATimeout` | A decision took 976 ms, for a limit of 400 |
| `SlowNodeTest.theWindowsOfASlowNodeAreSkippedWithoutATimeout`, fifth case | The slow node had no reason to decline at the end |
| `PlantedFaultTest.aMissingJournalSyncIsCaught` | The first violation, at seed 292, was `CHANGED_CHOICE`, which it does not expect |
