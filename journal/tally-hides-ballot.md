# One faulty node removed an honest ballot from a tally

**Found by** an independent model-run test of clients, in 2 of 2 runs.

**Symptom.** The first of three URLs omitted another node's recorded `no`, and added a `yes` of its own that it had sent to no peer. `tally` printed that, and exited with 0.

**Cause.** The client took the tally with the most ballots as the newest.

**Fix.** Within one epoch, a tally is newer only if it has every ballot of the other. Otherwise the two contradict each other, and a third node decides.

**Test.** Three cases of `TallyConfirmationTest.keepsEachBallotThatTheHonestNodesReport` failed without the fix.

**Cost.** With two URLs, such a node makes `tally` time out.

**Still open.** A node can add a ballot that is signed but not in the chain, if it omits none (`knownIssueAFaultyNodeAddsASignedBallotThatTheChainLacks`).
Taking the smaller tally would let it omit ballots. A fix needs a proof that a block holds the ballot, which is a new format, and was not tried.

## Under rules version 4

A tally names the block of each record. If two tallies [of one height](reads-at-one-height.md) differ, the client fetches that block, which refutes an added and an omitted ballot alike, also with two URLs.
See "adds an unrecorded ballot" and "omits a ballot" in `ComparedReadsTest`.
