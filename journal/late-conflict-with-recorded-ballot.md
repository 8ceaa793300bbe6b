# A conflict with a recorded ballot went unproved after 30 s

Found by a model-run reading of the manual and the code, which excused it.

**Cause.** Nodes forgot a closed batch after 30 s, and dropped all messages of an epoch 30 s after its end.

**Fix.** See restart-hides-conflicting-ballot.md for batches. Ballots of an old epoch reopen its exchange, which stays until it holds none.
The read for one leaf also stopped after 32 blocks, over which an offender could spread its ballots. It now continues in pages.

**What remains.** A node that has pruned the counted ballot cannot compare it.

**Test.** Seen failing without the fix: `DurableClaimTest.aBallotIsComparedWithTheChainAfterTheRetentionPeriod`, after 90 s and 0, 1 and 10 epochs,
and `ChainConflictTest.aLeafIsComparedWithBallotsThatManyBlocksHold`.

**Cost.** Up to 4 exchanges besides those of the last 8 epochs. Not measured.
