# A node that starts before its peers loses its first events

**Found by** a model-run test of notifications. A node with a `notifications` section started 35 s before a quorum. Ten of ten proposals that it then took and saw decided got no event.

**Cause.** The first cursor was the present of the first read barrier that succeeded. Failed barriers doubled the retry delay to 16 s, and the node was ready and voted meanwhile.

| Option | Verdict |
| --- | --- |
| Retry without a delay | Shrinks the gap, but a kill or a slow thread still loses events |
| Be unready until the cursor exists | A webhook's bookkeeping would decide a voter's readiness, and other nodes' proposals are still lost |
| Start at the local height, without a barrier | A wiped node would post the whole ledger |
| **Store the time of the section's first load, and derive the cursor from it** | Chosen. It holds across a kill. |

The rejected options were not built. `notification-start-time` exists only until the cursor does. An exponential search from the end finds the first opening and the first entry
from 2 s before that time, since a leader's clock dates the blocks. A node that started from a later checkpoint begins with the history that it holds.

**Cost.** One more synced file per subscription, and up to 2 s of earlier events.

**Test.** `NotificationsTest.aNodeThatStartsWithoutAQuorumPostsAllLaterEventsAndNoStaleDeadline`.
