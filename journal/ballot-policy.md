# Ballot policy

The handling of deferred ballots described here was replaced; see [deferred-ballots.md](deferred-ballots.md). The built-in
policy of the comparisons is gone too; see [delayed-pattern.md](delayed-pattern.md).

## Problem

A node votes on up to 3,000 proposals per second, and its sheet must leave with the notarize vote. The same node must
wait up to 30 days for a person, or seconds for a web service, without delaying consensus or losing track of a ballot.

## Where rules run

Rules run on the replica thread, because they read ledger state that only that thread may touch. A worker pool would
need a copy of each key's current value and a thread hop before every sheet. `PolicyBenchmark` on the example policy,
one shared AMD EPYC core:

| Evaluation | Cost | Share of a core at 3,000/s |
| --- | --- | --- |
| Four rules on type and key | 0.8 us | 0.25% |
| Three rules that parse a 190-byte value and the current value | 4.1 us | 1.2% |

That is a tenth of the proposal's own Ed25519 check, so the pool was not built. Variables are computed lazily: parsing
JSON is most of the second row.

### In a running network

Four nodes at 3,000 decisions/s, `examples/policy-benchmark.yaml` against the built-in devnet policy, on a 32-core
machine that other work overloaded (load average 65 to 105 during the simultaneous runs). Three alternating pairs gave 2%, 5% and 17% more CPU, which
mostly measured that load. Running both networks at the same time with the same seed was steadier:

| Version | Node cores, built-in / CEL | p99 in ms, built-in / CEL |
| --- | --- | --- |
| One store lookup per variable | 0.862 / 0.912, 0.828 / 0.843, 0.904 / 0.956 | 447 / 575, 457 / 609, 323 / 458 |
| One lookup per proposal | 0.782 / 0.831, 0.838 / 0.867, 0.730 / 0.767 | 483 / 493, 263 / 311, 458 / 707 |

Every run sustained the rate without a failure. Saving the second lookup made no measurable difference. CPU rises by 2%
to 6%, but p99 was higher with CEL in all six pairs, by 2% to 55%. The likely cause is that evaluation delays the
replica thread before each sheet, which an overloaded machine amplifies; this was not confirmed. The least disturbed alternating
pair had p99 of 120 / 117 ms.

### At saturation

Commit `34bb8d6`, four nodes on one core each of an otherwise idle machine, at 94% to 98% CPU. Three alternating pairs,
each on a new network; docs/members/policy.md has every figure. With CEL the median rate was 3% higher at an offered 14,000/s
and 8% lower at 20,000/s, and the mean of all runs was 5% lower (5,284 against 5,583/s). Single pairs range from 7%
higher to 16% lower, so the runs agree with the 2% to 6% of CPU above but are too few to exclude 10%. In each run's first
seconds, at 3,000/s after 15 s of warmup, p99 was 2,149, 152 and 492 ms without CEL and 1,015, 1,767 and 779 ms with it.

## What awaits the operator

The first plan kept no state, and listed the open proposals on which the rules currently say `manual`. It has a hole:
a rule can say `manual` when the batch opens and `yes` later, once the key's current value has changed. The replica
does not ask again, so the proposal would be neither voted on nor listed. The engine therefore remembers each
deferral until the policy changes. Deferrals of abandoned blocks are dropped every 5 s.

Only operators' votes are stored. A webhook can be asked again. The vote file is rewritten whole: it has 41 bytes per
open manual vote, and votes arrive at human rates.

## Failures

- A rule that fails defers the ballot. Skipping it would let a proposer bypass a `no` rule with a missing field.
- An invalid file stops automatic ballots. Keeping the old rules is the common choice, but the member has just shown
  that those are no longer what it intends.
- The replica first passed its newest speculative state to the policy. A faulty leader could then have forged evidence
  in a later, unverified block and drawn yes ballots for an earlier ban. The policy now sees the opening block's state.

## YAML

JSON cannot hold multi-line conditions or comments. YAML has two traps, both tested. Jackson reads `yes` and `no` as
booleans by default. And in `when: ! (key in offenders)` the `!` is a tag, which would drop the negation without any
error, so tags are refused.

## Damage to the manual vote database

We assumed that RocksDB reports any damage. With one stored vote, a change to either of 2 of the 342 bytes of its manifest opened
without an error and without that vote, so the policy could have voted instead. Each synced write now stores a count in the database
and in a file beside it, and a database with the lower count is refused. That costs a durable file replacement per write, which was
not timed. `ManualVoteStoreTest` changes each byte of the manifest in turn.
