# Deadline events for decided proposals, and at the wrong time

**Found by** model-run tests of notifications, of recorded histories, and of public bug reports. A `deadline` event says that its proposal is still open.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A restarted node posted one 18 s after the outcome | The poster and the event stream compared stale open pages with the wall clock | A page with such an event is read again after a read barrier |
| A node in a backfill sent 128 for decided proposals | A missing row of the outcome index was read as "open" | The state's open pages decide, which need no history |
| After the warning time fell from 7 days to 1 hour, the event came at the opening, and never again | The cursor had passed all deadlines of the next 7 days | A cursor over 10 s ahead of the due time is moved back to it. That also covers a clock that was once ahead. |

A barrier before every page would cost one per second and reader on an idle ledger. Answering 503 during a backfill would delay the events for hours. Neither was built.
Resetting the cursor when the policy changes would have missed `watch --after`, and a change while the node is down.

**Cost.** One barrier and a second read per page with a deadline event, and one task of the replica thread per page with new openings. Without a quorum, such a page waits.
A mirror runs no barrier, so it sends such a page only while a node confirms that it is current (`StaleSourcesTest.aCutOffMirrorSendsNoDeadlineEvent`).

**Tests.** `NotificationsTest`: `aNodeThatStartsWithoutAQuorumPostsAllLaterEventsAndNoStaleDeadline`, `aMissingOutcomeIndexCausesNoDeadlineEvent`, `aShorterWarningTimeMovesTheDeadlineEvent`.
