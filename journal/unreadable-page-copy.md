# A start overwrites a page copy that it could not read

**Found by** a model-run review of the fixes for transient read errors, and confirmed by a unit test.

**Symptom.** A power loss tears the newest segment's last page, and a read of `segments/last-page*` fails during the next start.
The node loses the synced blocks of that page, even if the error was transient. It needs a peer that holds them.

**Cause.** `LastPage.readCopy` takes an unreadable copy for a torn one. `SegmentLog.recover` truncates the segment, and its sync overwrites the copy.

**Fix.** A start stops on a copy that it cannot read. That alone would let a power loss that tears the copy prevent every start, so the copy is a
[padded log](append-log.md), in which one bad page is no read error. Keeping the copy and the segment for later starts, as the block log did, was rejected: it needs a second repair for orphans.

**Test.** `SegmentRewriteTest.aStartKeepsAnUnreadablePageCopy`, which asserted the loss before the fix, and `DurableLogTest`.
