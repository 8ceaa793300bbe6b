# `tally` denies a proposal that later passes

**Found by** a model-run test of a member's work. `propose` of 0.51 timed out, and its node was paused. `tally` exited with 1, so the member proposed 0.15, which passed. The node returned, and 0.51 replaced it.

**Cause.** No node knows what the others hold, but `tally` passed "not open, and no outcome" on as a negative result. The manual told members to ask it before proposing again.

**Fix.** That answer is exit code 3, with the advice to wait for the deadline, as from `withdraw`. An ID does not reveal its deadline, so no later answer can be 1 either.
The manual names `--expected-version`, under which only one of the two proposals takes effect. Withdrawing an unopened proposal would need a new rule of the ledger, and was not built.

**Cost.** A mistyped ID exits with 3 instead of 1.

**Test.** `StaleSourcesTest.aProposalThatHasNotOpenedIsUnknown`.
