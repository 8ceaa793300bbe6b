# A wrong clock selects values and events

**Found by** a model-run test of recorded histories, with one clock 2 h ahead.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node that knew its clock to be wrong sent `deadline` events that were not due | Notifications used the raw wall time | They use the peers' time then. A [cursor that is ahead](false-deadline-events.md) is moved back. | `WrongClockTest.deadlineEventsFollowTheClocksOfThePeers` |
| 1 in 700 to 18,000 replies of `/v1/history` showed a future version in force | The clock was checked against the latest version, and then judged one that committed meanwhile | The unchecked time is the peers' too | `WrongClockTest.aVersionThatCommitsDuringAReadIsNotJudgedByAWrongClock` |
| A ready mirror gave tomorrow's price as in force | Its clock offset was the constant 0 | `/v1/health` has `time_ms`. The mirror takes the median offset from its sources, and then refuses as a node does. | `MirrorSourcesTest.isNotReadyWhileItsClockDiffersFromThoseOfItsSources` |

A mirror could select by block time alone, but one whose clock is behind would then never ask an idle ledger for the block that passes an effective time.
A sample advances by the monotonic clock, so a step shows before the next one. The round trip counts in the mirror's favor.

The first version took the median of the sources that had sent a time, so one liar beside sources of an earlier release set it, even after it had stopped. A model-run test of the fix found that.
Each answering source counts now, with 0 if it sends no time (`oneSourceSetsNoClockOffsetBesideOneThatReportsNoTime`).

**Cost.** A mirror whose clock is over 2 s off is not ready. One that has never reached a source, or only sources of earlier releases, cannot check its clock.
