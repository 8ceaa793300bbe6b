# A changed choice left no proof unless blocks held both signatures (partly fixed)

**Found by** model-run readings of the code. In the simulator, a ballot of the last epoch, or a late record with a skipped sequence number,
contradicted a recorded yes and got no entry.

**Cause.** A held ballot met only the ballots of its own epoch, and no node held a late record.

**Fix.** Nodes store each late record until the chain has its choices. `ChoiceSearches` compares held leaves and records with the chain, through the code that compares blocks,
so the same rejoins excuse them. A claim is searched again after a late record of its signer, a later epoch's ballots on its batch, or any block while it awaits an outcome.
Its signature is verified before each search.

**What remains.** Two such choices that are both unrecorded are not compared with each other.

**Test.** `UnrecordedChoiceTest`: 11 cases were seen failing without the fix, and one is the `knownIssue`.

**Cost.** Up to a thirtieth of the search thread, 18 KiB per signer and epoch, and a write of each received late record. Not measured.
