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

The version changes the schedule of leaders. With version 3 as the default of the scripted simulations and the planted faults, six tests failed.

| Test | Cause | Action |
| --- | --- | --- |
| `SlowNodeTest.aLeaderWhoseConnectionsCloseIsReplacedWithoutATimeout` | [A bug](disconnected-leader-keeps-windows.md) | Fixed |
| `SlowNodeTest.theWindowsOfASlowNodeAreSkippedWithoutATimeout`, CPU | [A bug](starved-tick-hides-cpu-shortage.md) | Fixed |
| `SustainedFaultTest.decisionsStayFastWhileMostNodesAreFaulty`, silent | [A bug](heavy-node-without-honest-source.md) | Fixed |
| `EvidenceTest.conflictingBallotsAreInTheLedgerWithinTenSeconds`, seed 3 | The attacker led, sent no ballots, and so signed no conflict. | The test starts under an honest leader. A new one has a leader contradict its ballot. |
| `StreamingTest.variantsOfPartsForManyViewsAreForwardedOnceAndOnlyInTheLeadersWindow` | The attacker also led the next window. | The test chooses both kinds of schedule, and requires the exact views for each. |
| `PlantedFaultTest.aMissingJournalSyncIsCaught` | The first violation, at seed 357, was `CHANGED_CHOICE`. | A scripted power loss must give `CONFLICTING_SIGNATURES`, and passes without the planted fault. It no longer shows that random seeds find this fault. |

Running ledgers keep version 2, so `RandomScenarioTest` also runs 40 seeds under it.

One run ended with `OutOfMemoryError`: 16 simulations share the tests' heap on 32 cores, and those with hundreds of nodes overlapped on a loaded machine.
That heap is now 4 GB in place of 2.

### Second review

A model-run review by another author compared these with the forms that they replaced.

| Change | Verdict | Action |
| --- | --- | --- |
| `SlowNodeTest`, a leader whose connections close | Weaker in one way. Both cases also marked the leader as disconnected, so none showed that the event alone ends its window. | That case is back, with the same 400 ms. |
| `EvidenceTest` | As strict. The rotation submits nothing, so no conflict precedes the 10 s. | None |
| `StreamingTest` | Stricter: the same assertions, for two schedules. | None |
| `InboundLimitsTest` | Stricter. The exact limit is checked for two sizes, an expected failure became a requirement, and a counter replaces sleeps. | None |
| `PlantedFaultTest.aMissingJournalSyncIsCaught` | Weaker. Nothing showed that the random power losses expose a missing sync. | It also runs the old seeds under version 2, with the old assertion. The test took 187 s on a loaded machine. |
| [The simulated journal of 0.1.0](simulated-old-journal.md) | As strict. It removes only a kind of record that 0.1.0 lacks, the node then knows less, and no invariant changed. Its seed is in no test. | None |

`PlantedFaultTest.aMissingJournalSyncIsCaught` takes the first seed that violates any invariant. After the fixes to claims, that seed showed `CHANGED_CHOICE`,
a true effect of a lost journal write that the test's list lacked. The test now accepts it, and also requires that the same seed passes without the planted fault.
