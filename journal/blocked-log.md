# A stalled reader of the log halted the replica thread

Found by an independent model-run test that followed public reports about other systems.

**Symptom.** With a full stderr pipe, the next log line stopped the node, and all nodes of a host at once.

**Cause.** The replica thread wrote to stderr itself.

**Fix.** `node` and `signer` log through `LogQueue`, a bounded asynchronous appender that drops and counts. The shutdown hook flushes it
for at most a second, after the service has closed. Other commands still write directly, so that they lose no line.

**Test.** `LogQueueTest`, which timed out with the queue left out.

**The exit.** A failed node still printed its last error itself, and so never exited. `node` and `signer` now write through `TimeoutWriter`, which waits 2 s and then discards.
`BlockedStderrTest.aFailedNodeExitsEvenIfStderrIsNotRead` failed without it.

**Cost.** A kill loses the queued lines, and an exit with a full pipe loses the error. The JVM's own messages do not pass through either class.
