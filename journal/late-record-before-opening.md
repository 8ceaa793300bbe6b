# A late record before the proposal's opening was never compared

**Found by** an independent model-run test of the evidence fixes. A node recorded a `no` on the ID of a proposal that no block had opened, and then
voted `yes` on it. No offense entry followed.

**Cause.** The queue and the search both assumed that a late record follows the opening, and skipped every batch above the last record.

**Fix.** After any late record of an epoch, every block with ballots or outcomes is queued, and each decision looks up the records that precede it.
Keeping the record's block queued until its IDs are decided would cost honest clusters nothing, but a signer could fill the queue with IDs that never
open. A refusal by honest leaders would not do, since the offender can lead.

**Tests.** The five cases of `ChoiceConflictTest.twoChoicesGetAnOffenseEntry` that start with `create` failed without the fix.
`queuesOnlyABlockThatCanHoldASecondChoice` required that such a block is skipped, and now requires that after a boundary.

**Cost.** In an epoch with a late record, the search thread reads each block once more, with two index seeks per decision.

**Open.** Valid evidence holds no signature of an epoch before the opening, so such a record needs a new rules version. No tally shows it.
See `knownIssueALateRecordOfAnEpochBeforeTheOpeningIsNoOffense`.

## Under rules version 4

Fixed. A record signs the hash of a block that has opened its numbers, so none precedes its opening, and the epoch of its message means nothing. Test: `HeldRecordTest.aMessageOfAnEpochBeforeTheOpeningCountsAgainstItsSigner`.
