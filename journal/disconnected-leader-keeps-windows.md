# A disconnected leader's later windows each cost a timeout

**Found by** a model-run pass of the scripted simulations under rules version 3, which changes the schedule of leaders.

**Symptom.** A crashed leader had three windows in a row, and a decision took 976 ms where the test allows 400.

**Cause.** A closed connection counted as a decline of the current window only.

**Fix.** The decline lasts until the node connects again. A node that has not connected in this epoch keeps its timeout, so a start skips no leader.

**Test.** `SlowNodeTest.aLeaderWhoseConnectionsCloseIsReplacedWithoutATimeout` now chooses both kinds of schedule. The one with consecutive windows failed
without the fix. Seen in the simulator only.

**Cost.** A node whose own link to a leader has closed nullifies each of that leader's windows at once. It did so before once a heartbeat was overdue.
