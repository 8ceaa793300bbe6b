# Timeouts cut a slow download

**Found by** an independent model-run test, which saw it once, and a later one of clients: over a link of 1 Mbit/s, `audit` never finished a segment.

**Cause.** The node counted a connection as idle until its whole response was written. The client gave each attempt 10 s in total, and started the same download at each further node.

**Fix.** The node observes the progress of a write. The client's attempt fails after 10 s without a byte, and while bytes arrive, no other node is asked for half of the timeout.
`dispatcher.mjs` doubles its timeout after a round in which all nodes failed.

**Tests.** `IdleDetectorTest`, and `ClientLimitsTest.completesADownloadThatOutlastsTheReadTimeout`. The delayed hedge and the doubled timeout have no test.

**Cost.** A slow reader keeps its share of the node's unsent bytes for longer. A node that sends slowly on purpose delays one call a minute by half of its timeout.
