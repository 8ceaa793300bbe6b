# A forward step of all clocks blocked the ledger

**Found by** an independent model-run test of failures that other systems have reported. All clocks stepped 40 days ahead for 8 s. One block
got that time, every later proposal was refused as late, and `status` reported health.

**Cause.** Voters compared a block's time only with their wall clocks, and block time never falls.

**Fix.** `BlockClock` follows a forward step at no more than 60 times the speed of the monotonic clock, or as far as a third of the weight
confirms. Voters use that time as their upper bound, and answer clock probes with it, so nodes that step together do not confirm each other.

The first version stalled two of 30 random runs: most nodes had restarted with slow clocks, and none could confirm the correction. A
clock that is behind the last final block is therefore not trusted over its step.

A process that starts during the error cannot notice it. Such a ledger had a second fault: its time stood still, so the ballot budgets never
refilled. Its time now advances with blocks, `status` names the lead, and `--deadline-from` gives proposals a deadline that it accepts.

| Other option, not built | Verdict |
| --- | --- |
| Wait for an operator | A host that was suspended steps forward too, and must recover unaided. |
| Go on with the time from before the step | After a suspension, proposals would pass long after their deadlines. |
| `propose` reads the ledger's time | One more barrier for every proposal, and `sign` has no node. |

**Tests.** Three cases of `ClockRuleTest` failed without the fix: a short step, a lasting step, and 400 proposals on a ledger that is ahead.

**Real processes**, one run each. The case and its control pass.

**Cost.** A correct forward step of all clocks pauses commits for a sixtieth of its size, or until a restart. That includes the
correction of a ledger that has only ever had slow clocks. Speed was not measured. No format changes.

**Answers on a ledger that is ahead.** `status` exited with 0, and scheduled values showed as in force early. Above a lead of 10 s, which the tolerated clock offsets cannot
explain, `status` now exits with 1. A read gets 503 if the wall time and the ledger's time select different versions of its key. Answering by the wall time was not
chosen, because policies and deadlines follow the ledger's time. The status field is absent without a lead, since earlier clients refuse unknown fields. `WrongClockTest` failed without the fix, and `LedgerLeadTest` covers the exit code.

**Limit.** `MemberSigner` needs a duration that includes the lead.
`ClockRuleTest.knownIssueTheLedgerTimeStaysAheadOfCorrectedClocks` shows the refusal of an ordinary deadline.
