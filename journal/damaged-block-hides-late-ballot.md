# A damaged block hid a late ballot

Found by an independent model-run test of answers.

**Symptom.** A tally was served without a late `no`.

**Cause.** `scanBallotBlocks` skipped a block that it could not read.

**Fix.** The late ballot reader reports unavailable history. The comparison of claims treats the block as one that open proposals need.

**Test.** `neverOmitsTheBallotsOfADamagedBlock` failed before the fix, for both callers.

**Cost.** A node stops and rebuilds its index if a comparison of claims needs a damaged block.
