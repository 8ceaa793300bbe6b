# A node that was far too slow gave no reason to decline

**Found by** a model-run pass of the scripted simulations under rules version 3.

**Symptom.** A node with 5% of a core was 1,500 views behind, and its status gave no reason to decline. The others skipped it as absent.

**Cause.** The delay of a tick was sampled only when the tick ran. Each waited many seconds behind messages, and one sample counts as at most one timeout,
so the slower the node was, the fewer samples showed it. Seen in the simulator only; a real node runs its timers between polls of the sockets.

**Fix.** Each timeout's worth of work without a tick counts as one late tick. A pause is no work, so one long stall still marks no node as slow.

**Test.** `SlowNodeTest.theWindowsOfASlowNodeAreSkippedWithoutATimeout` for `CPU`, unchanged, failed without the fix.

**Cost.** One addition per step.
