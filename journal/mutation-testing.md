# Mutation testing of the signing rules, the tally and the verifier

## The problem

A review deleted four guards in consensus, and no test failed. The simulator had passed 28,000 seeds, but a random run
rarely reaches the case that a guard exists for. Nobody knew how many other checks had no test.

## Options

| Option | Verdict |
| --- | --- |
| More planted faults in the simulator | Kept for what they show: that the invariants can fail. Each needs up to 500 seeds, and someone must think of the fault. |
| PIT with the simulator's tests | Not tried. A run of the simulator's tests takes tens of seconds, and there are over a thousand mutants. |
| **PIT with each module's own unit tests** | Chosen. It needs rules that a unit test can reach, which the `safety` package provides. |

The mutators are `STRONGER` and `REMOVE_CONDITIONALS`, which forces each condition both ways, since a deleted guard is the
fault that started this. PIT counts a timeout as a kill, so its timeout is 20 s. Eight mutants of `BlockTree` first died only
by looping for ever; the fixture now fails if a block is executed twice.

A list of accepted survivors keyed by line number would go stale with each edit, and a percentage would hide a new
survivor behind a new kill. The list therefore names the file, the mutator and the text of the line, and must match exactly.

## What survived at first

| Code | Mutants | Survived the existing tests | Survive now |
| --- | --- | --- | --- |
| Receipt verifier, heads, certificates, statements | 270 | 105 | 6 |
| Tally, outcomes and the admission of ballots | 347 | 77 | 23 |
| `safety` and `signing`, after the rules had their first unit tests | 527 | 40 | 1 |

No survivor showed a wrong result in the code. These showed that a wrong edit would have passed the module's tests:

- **The check that an entry decides the receipt's proposal could be deleted.** Any proposal that a member had signed could
  then be shown with another's outcome. So could the checks of an entry's `ballots_hash` and of each of its weights, and the
  signature check in `verifyHead`.
- The limits on ballot sets and late ballots per block, which decide whether a block is valid.
- The rule that a version 1 epoch is extended only by its upgrade.
- That a stale journal is unusable, and that a blank reservation keeps its batch signable.

A wrong guess: the verifier seemed the best tested part, because a test changes every field of several receipts in turn and
expects a refusal. But a hash or a signature refuses each such change first, so the checks behind them never ran.
`ForgedReceiptTest` lets the whole quorum sign one false claim at a time, and expects the refusal that names it.

The remaining survivors change only speed, memory, the text of a refusal, or nothing. Each module's `surviving-mutants.txt`
gives the reasons.

## Recovery

`recovery` was tested only through the simulator, in another module, and two of its guards could be deleted without a failing test.

| Option | Verdict |
| --- | --- |
| Mutate it against the simulator's tests | Not tried. Those tests take about 20 s together, and each survivor runs all of them. A cluster also cannot place an answer one round before a timeout. |
| **A fixture with one real ledger and signer, whose peers and clock the test plays** | The tests take 1 s. |

With the first 84 such tests, 30 unexplained mutants survived, of 1,083 in the three packages. Seventeen led to a test, or to the removal of a guard that nothing
could observe. The other 13 save work or memory, repeat an earlier guard, or are tests that the compiler adds to a pattern. The
run takes 10 to 11 minutes of CPU time, so CI gives it a quarter of the cores, beside the other checks.
