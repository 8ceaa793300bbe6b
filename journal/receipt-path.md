# Receipts of late ballots

## Problem

A receipt holds every counted ballot. With 600 nodes that answer independently, that is about 500 leaves, each with a signature
and a Merkle path: 100 to 130 KB. The leaves of a late proposal are spread over some 100 blocks. A node kept those blocks as
objects for 6.5 s, found the batch's leaf in each of their 15,000 sets, and decoded the opening block again when it had left another
cache. Receipts were 11% of the CPU of two profiled nodes of 126, and the caches were most of what the collector copied.

The load is uneven. The busiest member has 18% of the proposals and three nodes, one of which has 9% of the weight. So the
nodes that lead most often build 100 to 180 receipts a second, and the median node builds one or two.

All figures are from `ReplayBenchmark`: 60 s of 600 nodes at 3,000 proposals and 20 blocks a second, as thread CPU time and allocation
per proposal of the ledger. A busy node builds the receipt of one decision in 22. The machine was shared and had a load of 20 to
50, which raises times by up to a factor of two. Each figure is one run.

## Roofline

| For a busy node under `delayed`, per second | Proofs | Whole blocks |
| --- | --- | --- |
| Leaf proofs | About 45,000 | None |
| Hashes, at about 7 per proof with the nodes that verification left | 300,000, or 35 ms | None |
| Bytes to the client | 11.4 MB | 2.2 MB of ballots, and 0.2 MB of entries |

A set is signed once and has 40 leaves, so proofs send its signature and the top of its tree about fifteen times. Above some 15
receipts a second it is cheaper to send all ballots than to prove some.

## Steps

| Busy node, per proposal | `delayed`: node | Its allocation | Sent | `independent`: node |
| --- | --- | --- | --- | --- |
| Before | 166 us | 83 KB | 3,798 B | 20 us |
| Packed batches of the ledger; ballots packed per block and indexed by batch; a list of each recent batch's blocks in memory | 70 + 6 us | 37 KB | 3,798 B | 12 us |
| Proofs written from bytes to bytes | 50 + 6 us | 12 KB | 3,798 B | 8 us |
| Whole blocks on a busy stream | 7 us | 7 KB | 1,259 B | 3 us |

The 6 us pack each block. Only a node that has had a new subscriber of proofs in the last 8 s does that, on its receipt thread, while the
block is still decoded and its sets have their trees. The packed blocks are in 2 MB arrays that are reused in turn, so they are
never garbage. A typical node's own receipts fell from 6.5 to 1.1 us, so with the packing its time is unchanged; its gain is in the collector.

The third row was expected to reach the roofline of 12 us. It stayed at 50: a fifth is expiries, whose blocks have left the
cache after 10 s, and the rest is 2.3 us per proof, mostly SHA-256 and cache misses. That is why the fourth row was built.

| Client, per proposal | `delayed` | `independent` |
| --- | --- | --- |
| Before | 61 us | 22 us |
| A path is hashed once, where the shared code also hashed the prefix that only a consistency proof needs; no LRU order in the signature cache | 44 to 46 us | 14 to 16 us |
| Whole blocks | 65 us, of which 30 are per block | 13 us |

The client's part per block is shared by all streams of a verifier, through a weak map from the hash of the bytes. Signatures are
modelled here. A real client also checks each set once, about 50 us each.

## Options that were not built

| Option | Why not |
| --- | --- |
| Keep the decoded sets of 12 s | 5 MB/s would be promoted, and a full collection stops a node for 200 ms. |
| Collect a subscriber's proofs as each block commits | Nearly free for a light node. A late subscriber, as after a failover, needs the other path anyway, and a busy node would hold 7 MB/s of proofs for seconds. |
| Read the blocks from the disk for each receipt | A light node's late receipt would wait for 100 blocks, which is in the p99. |
| Let the client rebuild the ordinary bundle from shared blocks | No new code in the verifier, but the client would write each path and then hash it. |
| Let the node name the leaves in the shared blocks | The node would still search them. The client's selection needs no trust: a wrong one fails the ordinary checks. |
| Share blocks on every stream | A client with one receipt a second would get 2 MB/s in place of 0.1. |

A stream switches by its measured bytes. A group that needs more than two new blocks per receipt keeps its proofs, so the switch
sends no burst of history, and a reader of old receipts cannot make a node send a hundred blocks for one.

## The client after a pause

At 600 nodes the load generators fell behind for 50 s after three paused nodes had returned, with half of their samples in Ed25519.
The verifier remembered 32,768 to 65,536 checks, which is 6 to 13 s of sets. The receipts that were due at once were up to 30 s old, and
came from many streams in no common order, so each cost 500 checks again, and every newer receipt queued behind them. Each remembered check was also
seven objects, which the generator's collector copied.

It now keeps salted 128-bit fingerprints of at least 524,288 valid checks in flat tables. The salt is secret, because a signer
could otherwise search 2^64 pairs for a valid and an invalid check with one fingerprint. A direct-mapped table was rejected: at a
useful load it loses a third of its entries, and a miss costs a hundred times a hit. Verifying with the node's comb tables would make a
miss four times cheaper, but offline verifiers use only libraries.

Even with every signature remembered, such a backlog is seconds of hashing, in the node and in the client, and both queues were first in,
first out. Newest first was rejected: it would put ordinary late proposals last, whose latency counts too, and could starve the oldest.
A receipt whose proposal was open for over 6 s is now due a third of that time later, in both queues.

That was not enough. After a pause of 21 s under independent votes, blocks were healthy and decided new proposals on time, but their
receipts took 2 to 3.5 s at the median, on every generator. Old receipts were verified meanwhile, so the new ones had not reached the verifiers'
queue. Each node had written its whole backlog to its socket at once, 350 MB per generator, and a priority cannot reorder TCP.

| Option | Verdict |
| --- | --- |
| A rate limit on old receipts | The bottleneck is the client's link, which the node does not know, and which many streams may share |
| A second connection | The link's queue would still be full |
| An acknowledgement frame | Released clients would lack it |
| **One old bundle per round trip, by a WebSocket ping** | Chosen. Every client answers pings, and the round trip includes each queue on the way |

A backlog is cut into about 24 bundles whatever its size, so streams that share a link end together, and a new receipt waits for a 24th of the
whole. The node alternates between the two kinds, and the client defers old bundles by a fixed 10 s, since a third of 6 s was over too soon.

At 600 nodes, one run each, the p99 of new proposals over the whole pause fell from 3.9 to 1.35 s. The second run had nine generators in place of
six, which were then short of CPU, and a pause of 19.5 s in place of 21. With the generators' heaps touched in advance, among other changes, the last old
receipt came 4.9 s after the resume, in place of 9.1.

## Checks in parallel

The first receipt of a block under independent votes needs about 500 new signature checks, 25 ms on one thread. Threads shared them only
when several bundles arrived together, which a client of one member never sees. A receipt with 32 or more new checks now runs them on the
common pool too. The 25 ms are arithmetic, and the gain was not timed by itself.
