# Read barriers that prolong a stall

## Problem

On 600 nodes, four leaders in a row lost their windows, and the ledger then never committed again ([the run](rules-4-at-600-nodes.md)). The nodes had
idle time, and their machines spent a quarter of it in the kernel. Round trips were 25 s, with 168 MB in the send queues of one machine.
Each node sent 2,400 barrier queries and as many clock queries a second, and answered as many: 93% of all messages of the run.

No client read anything. A stream's pong reports readiness, and started a barrier once the last commit was 2 s old. Every node has a stream, so all
started at once. A round without answers asked all nodes after 120 ms and again every 500 ms, and a failed check was repeated at once. The queries
delayed the answers, the votes and the blocks. Readiness probes or polling clients on all nodes would have done the same.

The code is that of release 0.3.0. Whether it took part in that release's collapse is unknown.

## Options

| Option | Remark |
| --- | --- |
| A window of unanswered queries per peer | By arithmetic, four per pair are 1.4 million packets in the queues, or 0.8 s of the network's capacity. Leaders would still look silent. Not built. |
| Backoff per peer, reset by any answer | Late answers keep arriving in a congested network, so it would never back off. Not built. |
| Readiness from the transport's connections | It misses a node that hears but is not heard. Not built. |
| **No repeat over an open connection, above 64 nodes** | Chosen. TCP loses no query, so a repeat only adds to the queue. A small network still repeats: there a few queries that were lost with a connection cost the quorum. |
| **Rounds 2 ms per node apart while answers are overdue** | Chosen. It bounds a node at about 500 queries a second, whoever asks. A read can wait up to 1.25 s for its round, only while the previous one is already late. |
| **Pongs: a nullification counts as contact, and checks are 15 ms per node apart** | Chosen. That is at most 67 queries a second. Among 600 nodes, a pong shows a lost quorum after 9 s instead of 2; a client's overdue receipts move it earlier. |
| Barriers through collectors | The only way to serve continuous reads on all 600 nodes, which need 2.3 million queries a second even without a fault. Not built. |

`BarrierLoadTest` starts 50 reads a second for 10 s on one of 100 nodes, of which half are paused. The first two changes together cut what that node sends from
6.1 MB to 0.42 MB. They were not measured apart, and the change of the pongs has no test of its own.
