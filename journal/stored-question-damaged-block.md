# A stored question turned a damaged old block into a stop

**Found by** an independent model-run test of the fixes. A node owed a late vote, the opening block had a changed byte, and the node exited at its start. A regression of `c7d8a180`.

**Cause.** The policy read a closed batch through the call for blocks that the ledger state needs, which treats damage as fatal.

**Fix.** It reads through the chain's history, where a damaged block is unavailable until its repair.

**Test.** `BallotArchiveTest.aDamagedBlockOfAClosedBatchIsUnavailableToThePolicy`, which failed without the fix.

**Cost.** None known.
