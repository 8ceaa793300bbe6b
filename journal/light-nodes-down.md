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

## Nodes that stay connected and silent

Paused or faulty nodes keep their connections, so routes still waited for them. With 292 such nodes of 300, the simulated mean latency was 751 and 1,428 ms for two seeds.

| Option | Verdict |
| --- | --- |
| A sign of life per node | None shows that a node will do its role |
| Backup collectors from the first attempt on, for a while after a late certificate | One more timer, it adds work in an overload, and blocks still wait for relays |
| A higher cap on the role weight | A group of light nodes has no honest relay at any cap |
| **A small quorum works like a small cluster** | Chosen. If up to 32 nodes form a commit quorum and get under 30% of the roles, the leader sends them its parts and blocks, and they send their votes to each other |

The mean is then 171 to 205 ms for the test's three cases. The rule depends only on the weights, and is off for the reference tables, whose smallest quorums get 42 to 62% of the roles. A quorum of
more than 32 nodes with few of the roles still waits.
