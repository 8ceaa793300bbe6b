# A failed repair left its temporary file

**Found by** an independent model-run review of storage, and confirmed by a unit test.

**Symptom.** After a failed repair or compaction, `segments/repair.tmp` kept up to 64 MB of a disk that may be full.

**Cause and fix.** `SegmentLog.replaceFile` did not delete it after an exception, and now does.

**Test.** `SegmentRewriteTest.aFailedReplacementLeavesNoTemporaryFile` failed without the fix. The case was not run on real nodes.
