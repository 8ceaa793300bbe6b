# Nine epoch changes dropped a choice that awaited its proposal's outcome (partly fixed)

**Found by** an independent model-run test of the evidence fixes, on real processes. All honest nodes held an unrecorded late record that contradicted a counted yes.
The proposal passed nine epochs later, and no offense entry followed.

**Cause.** Evidence with a late record needs the proposal's outcome, but the record went with the exchange of its epoch. So did an unrecorded ballot that contradicted a late record.

**Fix.** `LateRecordClaims` serves all epochs. When an exchange closes, its records and those ballots move to one more budget per signer, which only size limits empty.
Keeping the exchange was rejected on paper: four of them would keep out every late ballot of other old epochs.

**What remains.** An unrecorded ballot without a known rival still goes with its exchange (`knownIssueAnUnrecordedBallotMissesARivalOfManyEpochsLater`).
Keeping all of them was not tried. Honest nodes leave such sets at each epoch's end, and those would displace the records.

**Tests.** Seen failing without the fix, in `UnrecordedChoiceTest`: the four cases of `aChoiceAwaitsItsProposalsOutcomeForManyEpochs`, and `aLateRecordMeetsARivalOfManyEpochsLater`.

**Cost.** Up to 18 KiB more per signer, on the heap and in each generation of the claim log. A record on an unknown proposal is searched again, at the paced rate, until its signer displaces it.

## Under rules version 4

Fixed. A record names no epoch, and no boundary drops a held one. Test: the cases of `HeldRecordTest.twoUnrecordedChoicesAtDifferentNodesMeet` with 10 closed epochs.
