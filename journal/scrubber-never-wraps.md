# The scrubber stayed on the newest segment

Found by an independent model-run test of storage.

**Symptom.** Old segments were not checked on a ledger in use, and were still confirmed to pruning peers.

**Cause.** A pass ended only above the current tip. A confirmation subtracted only known damage.

**Fix.** A pass ends at the tip of its start. A node reads the blocks that it confirms, at most once an hour.

**Test.** `scrubReturnsToTheFirstSegmentWhileTheLedgerGrows` and `keepsBlocksWhoseCopiesHaveUndetectedDamage` failed before the fix.

**Rerun.** The original script counts the files of `segments/`, so its set-up fails on the [page copies](torn-block-page.md). A copy that counts only `*.seg` passes.

**Cost.** A new request for a confirmation, which [earlier releases do not answer](mixed-release-repair.md). Nodes without retention read what peers prune.

With the end of a pass reverted, `scrubReturnsToTheFirstSegmentWhileTheLedgerGrows` still fails, so it covers that script's case.
