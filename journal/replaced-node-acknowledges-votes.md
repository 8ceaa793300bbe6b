# A replaced node acknowledges votes that it cannot sign

**Found by** an independent model-run test of the fixes to lost votes. A member replaced a node under the same ID, and the old process answered `accepted`.

**Cause.** The check for a removed node compared only its ID with the snapshot.

**Fix.** A node whose keys are not in the snapshot answers `unavailable`.

**Test.** `PolicyEngineTest.aNodeWhoseIdHasOtherKeysAcknowledgesNoVote` failed before.

**Cost.** During a key rotation, the operator must repeat a vote after the restart with the new keys.
