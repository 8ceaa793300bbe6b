# A changed choice left no proof unless blocks held both signatures (partly fixed)

**Found by** model-run readings of the code. In the simulator, a ballot of the last epoch, or a late record with a skipped sequence number,
contradicted a recorded yes and got no entry.

**Cause.** A held ballot met only the ballots of its own epoch, and no node held a late record.

**Fix.** Nodes store each late record until the chain has its choices. `ChoiceSearches` compares held leaves and records with the chain, through the code that compares blocks,
so the same rejoins excuse them. A claim is searched again after a late record of its signer, a later epoch's ballots on its batch, or any block while it awaits an outcome.
Each search also covers the signer's other held claims. All signatures are verified first.

**What remains.** Two such choices that are both unrecorded meet only if one node holds both. Ballots go to the leaders of their own epoch, and late records are not forwarded.
Forwarding them was rejected on paper: every node gets an overdue honest record, so an overload would send each one 7,200 more times among 600 nodes. Sending ballots to the leaders of all nine epochs would multiply that traffic too.

**Test.** `UnrecordedChoiceTest`: 15 cases were seen failing without the fix, and one is the `knownIssue`.

**Cost.** Up to a thirtieth of the search thread, 18 KiB per signer and epoch, and a write of each received late record. Not measured.

## Under rules version 4

Fixed. A holder [forwards](held-records.md) a record that can count, so execution sees both. Records that cannot count meet at four nodes per voter. Tests: `HeldRecordTest.twoUnrecordedChoicesAtDifferentNodesMeet` and `anOffenderThatLeadsAnIdleClusterCannotOmitItsForwardedRecords`.
