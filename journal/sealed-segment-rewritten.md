# A start overwrote synced blocks of a sealed segment

**Found by** an independent model-run review of storage, and confirmed by a unit test.

**Symptom.** After a crash that followed a seal, the start wrote the file's last synced blocks again in place. A power loss at that time could have torn them.

**Cause.** A start rewrites the bytes after the last page copy, and the sync of a sealed file writes no copy.

**Fix.** The start replaces such a file atomically.

**Cost.** That start needs space for a copy of the file.

**Test.** `SegmentRewriteTest.aStartOverwritesNoRecordThatWasSyncedWithItsFooter` failed without the fix. The case was not run on real nodes.
