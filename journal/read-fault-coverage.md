# Do the tests of reads detect their bugs?

**Problem.** Several bugs of reads were removed by a redesign, so their tests had never been seen to fail. Nobody had compared the tests with faulty nodes against the list of commands either.

## Planted faults

Each fault was planted alone. Every test existed already.

| Behavior | Planted fault | Test that failed, and how |
| --- | --- | --- |
| Retired keys prove nothing after a trusted head | The explorer, `dispatcher.mjs` or `Dispatcher.java` ignores it | "only a trusted head refuses what all keys of a past epoch sign" in `faulty-nodes.test.js`: the forged head was accepted |
| The same offline | `verify.js` ignores `--trusted-head` | 15 tests of `verifier-js` |
| One node's answer is only reported | A silent node counts as agreeing, also at the timeout | `ComparedReadsTest.namesTheOnlyNodeThatAnswers` and `acceptsNoLoneAnswerAtTheEndOfALongerTimeout` |
| A history has one state | The statuses come from a second read, of a plain key or of a weight | `ProvedReadCommandsTest.aHistoryHasTheStatusesOfItsFirstHead`: no version was in force |
| A version below the highest comes into force | The node waits for a block only if the highest is due | `anIdleLedgerWritesABlockForAReaderAndForADueValue`: the replaced value |
| The client's clock selects no version | The client sends its time | `theLedgersTimeSelectsTheVersionIfTheClientsClockIsBehind`: the replaced value |
| One of two nodes cannot stall a list | The poll waits while a node sends short pages | `ComparedReadsTest.completesAFilteredListDespiteTheSlowShortPagesOfTheOtherNode`: a timeout |
| `propose` checks for cancelled values although a node pauses | The check waits for all nodes | `ScheduleCommandsTest.checksForCancelledValuesWithinAShortTimeoutIfANodePauses`: "no check" |
| `keys` loads no atomic proposal | Schedules come from the key's entries | `ValueReaderTest.keysAndSchedulesOfLargeTablesNeedNoEntry`: it read the archive |

The first fault for short pages removed only one of two bounds on the wait. The list still completed, and the test rightly passed.

## Gaps in the tests with faulty nodes

Every explorer page and the three examples that read from a node were covered. These were not:

| Gap | Result |
| --- | --- |
| `status` | It printed one node's word without a mark. It now has `proved: false` and `reported_by`. |
| `recover` | The same, and a node that claimed another's ID replaced that node's state. Both are now listed. |
| Two colluding nodes before `audit`, `propose`, `submit`, `withdraw`, `evidence submit` and `mirror` | New cases. One failed in its second run: see below. |
| A mirror's stored counts, inclusion proofs, `proveAgainstHead` and late ballots | New cases; they passed |

**A false refusal of a withdrawal.** Two faulty nodes forwarded it and refused it with one code. The honest node had already executed it, and answered `not_open`. The command printed the
refusal that two nodes shared, although the proposal was withdrawn. It now asks for the receipt after any refusal. `FaultyNodeTest.aReceiptRefutesTwoFalseRefusalsOfAWithdrawal` failed without that.
If no receipt exists yet, two equal refusals of a submission still win over an honest node's different one.

Method counts of one run of these tests, from JFR, show four public client calls that they never make: `getDiagnostics`, `getHeadOfAnyBranch`, `requestRecentHead`, and `getStatus`, which wraps a tested call.
