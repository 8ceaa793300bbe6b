# A leaked retired key gets an honest node accused (open)

**Found by** a model-run review, and reproduced in simulation. After an honest node had rotated its keys, someone signed a yes and a no of the old epoch
with its old key, and submitted them. The ledger recorded the node as an offender. One key suffices; no quorum is needed.

**Cause.** Evidence is checked against the keys of its own epoch, and never expires. The fault bound accordingly counts a leaked retired key as faulty in that epoch.

**Why it is open.** A node that signs both ballots and then rotates its keys leaves the same bytes, and whoever holds them may submit them at any time. So
honest nodes that refuse the forgery also refuse that proof. Accepting only what a node held before the rotation loses the proofs that clients hold.
And a faulty leader can include the forgery in any case, since the block is valid. A fix needs a new rules version, and gives up that evidence never expires.

**What limits it.** An entry changes no weight, and a ban needs a vote. The entry names its epoch, so voters can see whether those keys are retired.
A destroyed key cannot leak.

**Test.** `RetiredKeyEvidenceTest.knownIssueALeakedRetiredKeyGetsItsNodeAccused`.

## Under rules version 4

Fixed. Signatures under a key that has been retired since yield a conflict entry without blame. Test: `RetiredKeyEvidenceTest.aLeakedRetiredKeyYieldsOnlyAConflict`. Two votes without their entry still verify offline as the signatures of that epoch's key, so `evidence export` saves the entry with them.
