# Commits stalled while most light nodes were down

Found by an independent model-run test of scale.

**Symptom.** With 8 of 600 nodes running, and 68% of the weight, commits stopped for up to two minutes.

**Cause.** Roles are drawn with capped weights, so nearly all collectors, gateways and relays were down. Each fallback waited for a part
of the view timeout, and the timeout follows those waits up to its cap.

**Fix.** `Host.isConnected` tells the routes what the transport knows, and each route skips what cannot deliver. The schedule and the
messages are unchanged, so nodes need not agree on who is connected.

**Rejected.** Sending directly to all whenever many nodes are down would make a leader send each block to hundreds of nodes at half
strength. Backup collectors serve only a zone that has connected nodes, so a region's outage adds no load.

**Test.** `LightNodesDownTest`, with 300 simulated nodes. The mean latency was 198 to 217 ms. Without the knowledge of connections it was
609 and 988 ms for two seeds, and the third had no decision for 30 s.

**Cost.** A few lookups per vote and block.

**Still open.** Nodes that stay connected and silent still cause the waits, for up to 30 s if they are
paused, and without a limit if they are faulty and answer pings. With 292 such nodes of 300, the simulated mean latency was 751 and 1,428 ms for two seeds
(`knownIssueStepsWaitForConnectedCollectorsAndRelaysThatAreSilent`). No sign of life shows that a node will do its role, so a fix must change how the roles are drawn. None was tried.
