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

## Rules version 5

A correction, or a write after a version has come into force, still hashes the whole schedule, and any backlog still delayed all members. [Version 5](rules-version-5.md) changes the rules for both.

| Option | Verdict |
| --- | --- |
| Charge each change by its schedule's length | It only halves the block: one atomic proposal cannot be split. It would also slow the appends, which are now cheap. |
| Serve the pages in rotation | One key's proposals could pass out of order, and an earlier time cancels the later ones |
| A queue per member for all decisions | A backlog's page would get a turn for each of its 50 members, and each turn pays for the page |
| A queue only for what exceeds a member's share | Built first. The others no longer waited in the queue, but every block was slow, and their median stayed at 6.7 s against 8.7 s. |
| **That, a charge for each rewrite, and a pause after a large overdraft** | Chosen. The pause is 1 ms per 20 units beyond a second budget. |
| Drop started versions lazily, or index the tree by absolute position | Not built. Both change what a verifier of values must accept. |

An approved proposal that is overdue waits in its member's queue too, so it delays no other member's expiry. The floor of the deadlines then stays at it, because it still needs the weights of its deadline.

## Measurements

Four nodes on five shared cores. One member submits proposals of 2,048 keys with 320 to 390 versions each, and another submits one plain proposal a second.

| Workload | Build | The flood took | The other member's median, maximum |
| --- | --- | --- | --- |
| 40 appends | Before | 41 s | 8.7 s, 15.3 s |
| | The frontier, version 4 | 2.1, 3.0 and, in its first run, 26 s | 0.9 s, 0.9 s; 0.1 s, 0.4 s; 9.4 s, 17.6 s |
| | Version 5 | 3.0 s | 0.4 s, 0.4 s |
| 20 rewrites | The frontier, version 4 | 18.5 s | 6.4 s, 11.9 s |
| | Version 5 | 61 s | 0.09 s, 4.0 s |

The run of 26 s kept no log, and is not explained.

**What remains.** A proposal that rewrites 2,048 long schedules takes about 0.5 s, which is above a leader's first timeout. Its block costs leader changes, and delays everyone by up to 4 s. Each such proposal needs the members' approval.
Several members that do so at once pause separately. `UnchargedCostTest.knownIssueOneProposalRewritesAnyNumberOfLongSchedulesInOneBlock` pins it.

**Tests.** `MemberQueuesTest` runs its first two cases under both versions, with the old results under 4. `RandomChainTest` compares version 5 with the reference rules under small budgets.
