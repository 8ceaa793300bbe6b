# Four empty messages hid a ballot of an old epoch

**Found by** an independent model-run test of the evidence fixes, on real processes. After empty messages for four old epochs, a ballot of a fifth contradicted a counted one and left no proof.

**Cause.** Any message reopened an old epoch for 30 s, and with four open, the claims of all others were dropped.

**Fix.** Such claims wait, in the stored queue and the quota per sender of the claims of later epochs. At the next maintenance run they replace each exchange without recent ballots.
Replacing one on arrival was rejected on paper, since each small message would then rebuild a snapshot and a schedule.

**Test.** In `DurableClaimTest`, `claimsOfOtherOldEpochsDoNotHideABallot` and `knownIssueBallotsOfOtherOldEpochsDelayAnOffenseEntry` got no proof before the fix. The latter shows the delay that remains.

**Cost.** A faulty node can make a node reopen 4 epochs in 500 ms, not in 30 s. With signed ballots it still delays such a proof, by about 30 s for every four epochs that it has queued before.

## Under rules version 4

Fixed. No exchange per epoch exists any more. Test: `DurableSignatureTest.ballotsOfOtherOldEpochsDelayNoOffenseEntry`.
