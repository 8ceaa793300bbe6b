# A restart forgets a damaged block

**Found by** an independent model-run review of storage, and confirmed by a unit test.

**Symptom.** A node that knows of a damaged block confirms no history from there on. After a restart it confirms its tip again to a backfilling peer, which can then report ready.
The repair waits for the next read or scrub of that block. A pruning peer is not misled, since the node reads each block that the peer would delete.

**Cause.** `BlockCache` holds the damaged heights in memory. A start checks only the newest file, and the names and footers of the others.

**Still open.** No fix has been tried. Storing the heights changes the data directory's format, and reading all segments at each start takes hours on a large ledger.

**Test.** `DamageDetectionTest.knownIssueARestartForgetsADamagedBlock`.
