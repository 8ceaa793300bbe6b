# SIGTERM took 10 s under submissions

**Found by** a model-run check of clients' histories, in three runs. A stop under load took 10.07 to 10.33 s instead of 0.2 s, and ended by its timeout.

**Cause.** The API stopped its intake thread first, and then waited for request threads whose submissions that thread would never answer.

**Fix.** The closing intake answers `unavailable` to every submission: queued, later, repeated after a barrier, or awaiting the replica. Closing the listener first was rejected:
a submission can poll for 7 s, and after a failure of the replica each turn takes 5 s. It costs nothing.

**Test.** `RefusalTest.aClosedIntakeAnswersItsQueuedAndLaterSubmissions`, which failed before.
