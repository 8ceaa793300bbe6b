# A transient read error at a start truncates indexed blocks

**Found by** an independent model-run test of storage.

**Symptom.** Four real nodes stopped cleanly. During the next start, reads of the newest segment's last page failed on all of them.
The file shrank, no copy remained, and no node served a confirmed decision once the disk worked again.

**Cause.** `SegmentFile.scan` takes a failed read for a damaged frame. `SegmentLog.recover` truncates after the last readable frame, also below the indexed height.

**Still open.** No fix has been tried.

**Test.** `knownIssueATransientReadErrorTruncatesIndexedBlocks` in `UnreadableTornPageTest`.
