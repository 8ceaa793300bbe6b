# An idle leader could keep a late no off the record

**Found by** a model-run review of the simulator's checks. `LOST_BALLOT` excused every choice on a decided proposal while a faulty node led,
although only a `yes` may be omitted. The censoring leader also let late records pass.

**Symptom.** With the excuse narrowed, a scripted censoring leader of an idle cluster held back a `no` for more than the allowed 7.5 s.
With a deadline of 10 s and one broken link to an honest leader, the `no` was never recorded. Both were seen in the simulator only.
220 random timely runs did not show it.

**Cause.** A node escalated only sets with a ballot on an open proposal. Other choices became late records after 10 s, and those end at the
proposal's deadline.

**Fix.** A set with an unrecorded `no` or `abstain` is escalated too, once an honest leader would no longer hold it back.

**Tests.** Seen failing without the fix: `LateBallotTest.aFaultyLeaderCannotOmitALateChoice` and
`lateDissentNearItsDeadlineReachesAnIdleLeaderThroughTheOtherNodes`. `PlantedFaultTest.lettingALeaderOmitALateNoIsCaught` requires `LOST_BALLOT`.

Three tests of late records needed a `no` to miss its batch, which it now reached. Two of them also drop escalated sets, with the same
assertions. The test of the 10 s delay casts a `yes`, which still takes that path.

**Cost.** An idle leader that omits such a set loses its window, and the signer sends the set to all nodes. Speed was not measured. No format changes.
