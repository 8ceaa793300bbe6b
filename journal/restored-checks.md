# Checks that had been loosened without need

Found by an independent model-run review of the history of the tests.

| Test | Had become | Restored |
| --- | --- | --- |
| `BadLeaderTest.escalatedInputsThatTheLeaderNeverGotDoNotEndItsWindow` | 100 rounds | 600 rounds |
| `SubmissionQueueTest`, a stall of ten seconds | 32 steps before the stall | 120 steps |
| `DisseminationTest` | Whole blocks only | Also the default configuration |

The old forms pass, so the product needed no change. They cost only test time.

`DeadlineRefusalTest` once required an unchanged leader, and that form is not restored. A trace showed two voluntary handovers during
the test, from view 3 to view 65, at `2ccc73b2` too. The old form passed there only because the schedule drew the same leader again.
Leaders hand over by design, and the present form still fails if a window is nullified against its leader.
