# Padding before and after a ballot hid it (partly fixed)

Found by a model-run reading of the manual and the code, which excused it.

**Cause.** A full budget drops its newest set. An arrival was compared with the held sets first, but with the tallies only later.

**Fix.** An arrival is compared with the tallies too. One verified set per signer that contradicts a tally is held outside the budgets.

**What remains.** The padding still hides A if B is not in a tally when A arrives: B comes later, or its batch has closed and needs a paced read.
For the first, [no bounded store helps](limit-padding.md) against padding on invented batches. An independent check noted that this is not shown for ballots on real ones.
The second needs the transport to pause a sender until its sets have been compared. That was not tried:
the reads are paced, and an epoch's end leaves honest nodes thousands of such leaves, so the pause would also hold back their votes.

**Test.** Seen failing without the fix: `DurableClaimTest.aFloodOfNewBallotsDoesNotHideOneThatContradictsTheChain`.
The open cases have the two `knownIssue` tests of that class.

**Cost.** One tally comparison per leaf of a set that stays unrecorded. Not measured.

## Under rules version 4

Fixed for padding of a lower [priority](held-records.md#a-full-quota). A full quota drops its newest record of the lowest priority, so padding never displaces an earlier record of its own priority.
Tests: `DurableSignatureTest.paddingDisplacesNoBallotBeforeItsComparisonWithARemovedPage`, `HiddenOffenseTest.paddingDoesNotHideConflictingBallots` and `HeldRecordTest.paddingUnderARealAnchorHidesNoPairThatCanCount`.
Padding of the same priority before and after a record still displaces it, which is [the limit](limit-padding.md) of any bounded store.
