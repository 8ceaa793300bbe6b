# Timeouts cut a slow download

**Found by** an independent model-run test, which saw it once.

**Cause.** The node counted a connection as idle until its whole response was written. The client gave each attempt 10 s in total.

**Fix.** The node observes the progress of a write. The client's attempt fails after 10 s without a byte.

**Tests.** `IdleDetectorTest`, and `ClientLimitsTest.completesADownloadThatOutlastsTheReadTimeout`.

**Cost.** A slow reader keeps its share of the node's unsent bytes for longer. A node that sends slowly holds its attempt until the call's timeout, while other nodes are asked.
