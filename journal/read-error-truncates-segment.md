# A transient read error destroyed intact blocks

**Found by** an independent model-run test of storage. No release has the bug: `2ccc73b2` exits at such a start.

**Symptom.** Four real nodes stopped cleanly. During the next start, reads of the newest segment's last page failed on all of them.
The file shrank, no copy remained, and no node served a confirmed decision once the disk worked again. A page in the middle was lost at the first scrub.

**Cause.** `SegmentFile.scan` took a failed read for a damaged frame. `SegmentLog.recover` truncated after the last readable frame.
`Scrubber` rewrote a file without its unreadable records, even if no peer had delivered them. Copies of a file held `0xff` for unreadable pages.

**Fix.** A scan reports its failed reads. Before such bytes leave a segment without a replacement, a hard link keeps the file as an orphan.
The scrubber looks in the orphans before it asks peers, and accepts a block that the hash links or a head prove. It rewrites no file unless that restores a block.

**Cost.** Such a start needs a file system with hard links, and space for a copy of the file. Without them it fails, and truncates nothing.
An orphan stays until the operator deletes it.

**Test.** `SegmentReadErrorTest`: its five cases with a transient error failed without the fix, and its three controls passed.
With the fix, four real nodes served all decisions 7 to 14 s after the disk worked again. The errors came from a preloaded library, not from a device.
