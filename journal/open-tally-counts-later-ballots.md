# A tally calls a proposal open with enough yes weight

**Found by** an independent model-run test of histories. Beside six other readers, 56 of 262 proposals had such a tally, and one showed a late ballot as counted.

**Cause.** The route found the proposal open, waited in the query queue, and then read the ballots of all stored blocks.

**Fix.** It reads them up to the height at which it found the proposal open.

**Test.** `OpenTallyTest` got a yes weight of 40 before, and expects 10.

**Cost.** None.
