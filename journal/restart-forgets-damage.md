# A restart forgets a damaged block

**Found by** an independent model-run review of storage, and confirmed by a unit test.

**Symptom.** A node that knows of a damaged block confirms no history from there on. After a restart it confirms its tip again to a backfilling peer, which can then report ready.
The repair waits for the next read or scrub of that block. A pruning peer is not misled, since the node reads each block that the peer would delete.

**Cause.** `BlockCache` holds the damaged heights in memory. A start checks only the newest file, and the names and footers of the others.

**Fix.** The flush thread and a stop write the heights to `segments/damaged-heights` when they have changed. A start reads those blocks again, so a stale file does no harm.
Writing at the failed read was rejected, because the replica thread can be the reader. Reading all segments at each start would take hours on a large ledger.

**Limit.** A kill forgets damage that was found in its last half second, which is then like damage that no read has reached.

**Test.** `DamageDetectionTest.aRestartRemembersADamagedBlockUntilItsRepair`, seen failing without the fix.
