# A scheduled value lifted a cap on the value in force

Found by an independent model-run test of answers. With 100 in force and 200 scheduled, a 5% cap approved 205 at once.

**Cause.** Only version 1 policies checked that `current_value` was in force.

**Fix.** The yes is manual if the rules read a scheduled `current_value` without `current_effective_ms`, or if a webhook saw it.

**Test.** Seen failing without the fix: `RuleSetTest.yesOnAScheduledValueMustReadItsEffectiveTime`.

**Cost.** A webhook that sees the state cannot approve a change of a key with a scheduled value.
