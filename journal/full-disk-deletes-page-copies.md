# A stop on a full disk deleted the page copies

**Found by** an independent model-run test of [the fix for a start's writes](torn-segment-page.md).

**Symptom.** A node with a 49 MB segment stopped on a full disk. With 20 MiB freed, each start failed, and left a `repair.tmp` that filled the disk again.

**Cause.** The log took a stop after a failed write for a clean one, and deleted its page copies. Without them, a start copies the whole segment.

**Fix.** `LedgerStorage.close` deletes the copies, and only after it has synced the index and the log. A start removes its temporary copy of a segment if writing it fails.

**Cost.** None measured.

**Test.** `LedgerRecoveryTest.aStartAfterAFullDiskCopiesNoSegment`, seen failing without the fix. None covers the removal of the temporary file.
