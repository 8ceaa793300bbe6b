# `ceremony check` hides the rules version and the quotas

**Found by** an independent model-run test of the operator's tools. An assembler could set rules version 2 or 4, or a budget of 1 MiB, and members saw only another ledger ID.

**Cause.** The summary omitted both.

**Fix.** It prints them, and `check` refuses a version that this release lacks.

**Test.** `CeremonyTest.checkShowsTheRulesVersionAndTheQuotas` failed before.

**Cost.** None.
