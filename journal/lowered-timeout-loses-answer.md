# A lower `timeout_ms` let an aborted poll take an answer

**Found by** a model's reading of [the fix for aborted polls](aborted-poll-loses-answer.md), and shown in a unit test.

**Cause.** After a start or a reload, the node assumed that the aborted poll had the present policy's `wait_ms`. An earlier policy's poll can be held for 30 s.
An answer that it took was requested again only after 60 s, so it missed any nearer deadline.

**Fix.** The node assumes the highest `wait_ms`. For those 30 s it repeats each unanswered question after 4 s.

**Test.** Seen failing without the fix: `WebhookTest.aQuestionIsRepeatedWhileAPollWithALongerTimeoutCanTakeItsAnswer`.

**Cost.** Up to eight more requests for a slow answer after a start, a reload or a failed poll. With the default timeout, a lost answer is requested after 4 s, where it was 1 s.
