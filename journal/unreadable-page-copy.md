# A start overwrites a page copy that it could not read

**Found by** a model-run review of the fixes for transient read errors, and confirmed by a unit test.

**Symptom.** A power loss tears the newest segment's last page, and a read of `segments/last-page*` fails during the next start.
The node loses the synced blocks of that page, even if the error was transient. It needs a peer that holds them.

**Cause.** `LastPage.readCopy` takes an unreadable copy for a torn one. `SegmentLog.recover` truncates the segment, and its sync overwrites the copy.

**Still open.** No fix has been tried. If such a start stopped, a power loss that tears the copy itself would prevent every start.

**Test.** `SegmentRewriteTest.knownIssueAStartOverwritesAnUnreadablePageCopy`, with a control.
