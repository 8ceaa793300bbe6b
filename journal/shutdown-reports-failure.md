# A clean stop is reported as a failure

**Found by** an independent model-run test of restarts: once, SIGTERM ended a node with `RejectedExecutionException`.

**Cause.** The API closes before the replica, and a commit in between passed a task to its closed executor.

**Fix.** That executor discards tasks once it is closed. Stopping the replica first would leave running requests waiting for it for 5 s.

**Test.** `ApiShutdownTest` failed before.

**Cost.** None.
