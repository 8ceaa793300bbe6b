# Review of the tests that changed since 2ccc73b2

An independent model-run review read the changed assertions and workloads, and asked whether each replacement is as strict as the old test.

| Test | Verdict | Action |
| --- | --- | --- |
| `LeaderChangeTest.escalatedLateRecordsWithoutCreditReachNoBlock` | The old form required [a bug](broken-link-drops-late-vote.md). Its ban on writes also ruled out a lost window, which the new one did not while credit lasts. | It now requires that no window is lost. |
| `BallotRouteTest`, forwarding while ballots are late | The old form required [a bug](overdue-ballots-hide-offense.md). The new one exempts no sender. | None |
| `ScenariosTest` in two runs | The same steps and assertions. Weaker in two ways: the second start hid a node that had exited at the end of the first run, and no delayed step overlaps a restart. | All nodes must be running after each run. The overlap stays out, since it tested the speed of a restart. |
| `RefusalTest` and `ClientTest` | As strict. The deadline of 40 s is below the call's timeout of 90 s, so a client that retries until the deadline still fails. Only set-ups are repeated. | None |
| `PeerTransportTest.refusesWrongKeyInBothDirections` | Weaker. Only outbound handshakes had to be allowed, but inbound ones were no longer counted either. | `completesNoHandshakeWithADialerThatHasAWrongKey` |
| The wait in `explorer.test.js` | As strict | None |
| `PlantedFaultTest.countingBallotsOfAnOldEpochIsCaught` | As strict. It disables a second guard of the product, and still requires `WRONG_OUTCOME`. | None |
| `JournalAuditTest`, `ResumeTest` | Stricter: the audit ends later in each changed case. | None |
| Random runs with clock steps only after the first block | A new test whose workload avoided a failure. Without the exclusion, 1 of 330 seeds stalled for over 120 s, by the [pause after a common step](future-block-time.md). | Steps begin at the start, with at most 35 minutes before the first block. `ClockRuleTest` bounds the pause, and checks that a restart ends it. |
| `consensus/surviving-mutants.txt` | One line follows its code, and two new mutants are of a shortcut in a new class. | None |
| `OffenseObserver` | Stricter: ignored offenders are no longer exempt. | None |
| `docs/auditors/promises.md` | The fourth promise lost three exceptions, but is narrower in two cases: a holder that is down for over 30 s, and flooding. Both are known issues with tests. Four other changes repeat limits from other pages. | None |

## Rules version 3

Most scripted simulations and all planted faults in random runs stayed on version 2, since the version changes the schedule of leaders.
One run of all 809 tests with version 3 as the default had five failures:

| Test | Cause |
| --- | --- |
| `EvidenceTest.conflictingBallotsAreInTheLedgerWithinTenSeconds`, seed 3 | The offender leads, and sends its ballots to no other node. |
| `PlantedFaultTest.aMissingJournalSyncIsCaught` | The fault is caught as `CHANGED_CHOICE`. |
| `SlowNodeTest.aLeaderWhoseConnectionsCloseIsReplacedWithoutATimeout` | The crashed leader has three windows in a row, and only the first ends without a timeout: 976 ms against 400. |
| `SlowNodeTest.theWindowsOfASlowNodeAreSkippedWithoutATimeout`, CPU | The node has no reason to decline at the last instant. Not traced. |
| `SustainedFaultTest.decisionsStayFastWhileMostNodesAreFaulty`, silent | One decision took over 3 s. Not traced. |

The last three bounds therefore hold for the schedules of their tests, not for every schedule.
