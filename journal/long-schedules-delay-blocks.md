# Writes to long schedules delayed blocks and other members

**Found by** a model-run test of the limits, after [the fix of the heap](long-schedules-exhaust-heap.md). Four nodes took 259 s for 74 atomic proposals of 2,048 keys with a year of versions each, and another member's proposals waited for 28, 96 and over 120 s.

**Cause.** Each write read its key's whole schedule and hashed its tree again, about 250 us at 365 versions, of which a profile gave 60% to SHA-256. One proposal thus outlasted a leader's timeout.
The rules charged 7 units for any length, and the main queue is first in, first out.

## Without new rules

| Option | Verdict |
| --- | --- |
| A leader delays the records that decide a costly page | Not built. It risks their deadlines, a page holds several members' proposals, and the block is as slow when it comes. |
| Store a hash per segment | Not built. It would also cover corrections of the last versions, but not a version that leaves at the front, which shifts every leaf. |
| **Store the tree's frontier, and the first two starts, in the key's row** | Chosen. An append that removes no version reads one row and hashes one path. |

The row grows by up to 280 bytes, and only from 32 versions on. A row without a frontier gets one at its next write. No hash changes.

**Test.** `LongScheduleTest.anAppendReadsNoSegmentAndGivesTheRootOfARewrite` deletes the segments during the appends. Every schedule of that class is also hashed whole and compared.
