# An unrecorded ballot expired before its rival came

**Found by** a model-run reading of the manual, which excused it. In the simulator, a yes and a no at two nodes left no proof if one holder was down for 90 s.

**Cause.** A held set was dropped after 30 s, even from an empty store.

**Fix.** After 30 s a set moves to its signer's budget of old sets, where only size limits drop it. Each generation of the claim log repeats it, and
the last 8 closed epochs keep their exchanges. A set that can still count stays in its budget, out of the reach of padding.

Old sets could not stay in the existing budgets, which drop the newest item. Honest nodes also sign sets that no block records, as at each epoch's end.
Those would in time keep out new sets, including the ones that a recovery reply must return to a restored node.

**Test.** Seen failing without the fix, in `DurableClaimTest`: `aBallotIsKeptWhileTheHolderOfItsRivalIsDown`, and the four cases of `anUnrecordedBallotMeetsARivalThatComesMinutesLater`.

**Cost.** Up to 12 MiB of heap, and their encoding in the claim log every 30 s while blocks commit. A start forwards its old sets again for 30 s, since the log stores no age.
