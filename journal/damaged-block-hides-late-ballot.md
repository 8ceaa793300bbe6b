# A damaged block hid a late ballot

Found by an independent model-run test of answers.

**Symptom.** A tally was served without a late `no`.

**Cause.** `scanBallotBlocks` skipped a block that it could not read.

**Fix.** The late ballot reader reports unavailable history. The comparison of claims [waits for the repair](damaged-block-stops-comparison.md).

**Test.** `neverOmitsTheBallotsOfADamagedBlock` failed before the fix, for both callers.

**Cost.** Such a tally is unavailable until the repair.
