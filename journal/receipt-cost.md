# The cost of receipts under delayed votes

## Problem

At 3,000 proposals a second on 600 nodes, a delayed proposal has about 450 records in 60 blocks. The busiest member submits 540 a second to its own node, which has one core.
A benchmark of that node had not ended within 170 s.

**Cause.** A decoded block took about 1.6 MB by the cache's estimate, so the 64 MiB held 40 of them. Each bundle walks the last 60 in order, which evicts each block just before its next use.
The node decoded 60.75 blocks per block, and spent 110 ms of each 80 ms on receipts.

## The node

`ProofArchiveBenchmark -Dcirrane.pattern=DELAYED -Dcirrane.blocks=120`: 240 proposals per block of 80 ms, real storage, modelled signatures, thread CPU time, four cores of a machine with a load of about 30.
Every bundle was verified. The first row is one run, and the next two rows are two runs each; they were not alternated.

| Per block, in ms | 540/s | Its decodings | 4/s | Its decodings |
| --- | --- | --- | --- | --- |
| Decoded blocks in one cache | 110 | 60.75 | 10.2 | 6.5 |
| Encoded records and a smaller index, in a cache apart from the proposals | 5.8, 6.0 | 2.01 | 2.6, 2.8 | 1.48 |
| Only the subscribed proposals' ballots, taken at the commit | 6.3, 6.5 | 0 | 0.9, 1.0 | 0 |
| That, with a table from a word to its slot in place of two binary searches (three runs, under the profiler) | 4.5, 4.7, 5.4 | 0 | 0.7, 0.8, 0.8 | 0 |

A receipt takes 5,416 bytes at 540/s, and 128,744 at 4/s. The prepared blocks take an estimated 31 MB and 4 MB.
The busiest node thus spends 6% of its core, 102 to 122 us per receipt. A quarter is the preparation. In a profile of the rest, counting again takes 45%, and
looking up each record in the connection's table 40%: about 150 ns for each of a receipt's records.

The second row is the present path for a proposal without a subscription. It flatters that path, since the benchmark asks just after the commit, when the newest block is still decoded.
It also keeps a cliff: 64 MiB hold about 7 s, and an expiry needs blocks of 10 s ago. Hence the third row, although it gains nothing at 540/s in this pattern.

| Option | Verdict |
| --- | --- |
| A larger cache | Not built. 15 s take 300 MB on each node with a client, and the cliff only moves. |
| An index entry per ballot | Not built. It is smaller under delayed votes, but a valid block can hold 78 million ballots. |
| A list of records per subscribed proposal, filled at each commit | Not built. It repeats the count of `RecordSelector`, and a subscriber that comes late still needs the other path. |
| **The same index, over the subscribed numbers only** | Chosen. One class serves both paths, and a missing block falls back to the disk by itself. |
| Send records before the decision | Not built. It would take up to 22 ms of verification off a lone receipt's latency. |

A selection used to refer to its blocks. It now refers to encoded records alone, so one receipt holds at most 8 KiB per node.

## A backlog

**Problem.** On 600 one-core nodes at 3,000 proposals a second, the three heaviest nodes paused for 30 s. A quarter of the proposals waited, and were then decided within seconds.
7,465 of 150,000 receipts did not arrive within 70 s, and the busiest node's receipt thread did little but decode blocks.
The guess had been that proposals which leave memory decode their blocks once per backlog. That held only while one receipt's blocks fitted in the 64 MiB.

**Causes.** Receipts left the prepared blocks in three ways:

- Blocks went 2 s of block time after the decision, whether or not the receipt was built. A backlog's bundles wait longer by design, so this hit light nodes too.
- The byte limit removes the oldest batches, which are those that wait.
- Preparation skips blocks while 32 are queued for the receipt thread, so a busy thread makes new receipts slow too. This was read in the code, and is modelled below.

Each receipt then walked its own blocks in order through the LRU cache, which is the eviction pattern of the first problem again.

**Change.** `SelectionPass` advances the counts of many decisions together, in height order, so a pass decodes a block once and needs no cache. Past 40 MB of records it omits its last decisions.
A stream sorts its backlog by proposal number, and selects up to 2,048 following receipts in the same pass. Prepared blocks stay until the receipt is built, and their limit fell from 96 to 64 MB.

`ProofArchiveBenchmark#measureBacklog`: 507 blocks of 80 ms under delayed votes. For 35 s, a quarter of the proposals lack 35% of the weight, so that the default thresholds are missed. The backlog is sent about 3 s after its decisions.
With `-Dcirrane.lagging=30`, the 30 lightest nodes also answer 0.5 to 15 s later. The figures are thread CPU time, and decodings for records or proposals; those for entries count only in the time.
Both versions ran at the same time on seven cores of a machine with a load above 100. Each figure is one run. Both got the backlog sorted by number, and every receipt was verified.

| Node | Lagging | Receipts | Before: decodings; s | After: decodings; s |
| --- | --- | --- | --- | --- |
| 4/s, subscribed | 0 | 33 | 669; 2.0 | 0; 0.13 |
| 540/s, subscribed | 0 | 5,104 | 57,614; 119 | 1,399; 3.4 |
| 4/s, subscribed | 30 | 33 | 4,340; 10.8 | 0; 0.10 |
| 540/s, subscribed | 30 | 5,101 | Stopped after over 3 minutes | 1,549; 3.8 |
| 4/s, catching up with half of the blocks prepared | 30 | 144 | 2,915; 7.3 | 512; 1.3 |
| 540/s, the same | 30 | 20,142 | Not run | 1,860; 8.2 |
| 4/s, subscribed after the decisions | 30 | 33 | 4,343; 9.0 | 469; 1.0 |
| 540/s, the same | 30 | 5,101 | Not run | 2,178; 4.6 |

The last two rows show the pass alone, and the third row adds the retention. That has a price: the light node now holds 31 MB until its backlog is sent, where it had dropped to 5 MB.

| Option | Verdict |
| --- | --- |
| Release a batch when its records are selected | Failed. A later bundle needs the batch's tree, which cost 26 decodings for 33 receipts. |
| Keep every waiting proposal's records in memory | Not built. Nearly every record has a ballot on one of them, so the memory grows with the pause. |
| Keep only references, and read each record at its file offset | Not built. It would approach the cost of a prompt receipt, but does not serve skipped blocks or late subscribers. |
| Decode without hashing the body | Not built. It gains only a constant factor. |

**Limit.** At 540/s a late receipt still costs about 0.7 ms, against 0.1 ms for a prompt one. A pass from the disk occupies the receipt thread, for an estimated 1 s, and new receipts wait for it.
Streams do not share a pass. If their unsent selections together exceed 64 MB, they evict each other's, and a bundle can cost a pass. The change has not run on 600 nodes.

## The client

`ReceiptClientBenchmark`: real signatures, 20 blocks and 12,000 records a second, CPU time of all Java threads, three alternating runs. One process has the busiest member, or 47 of the 140 members, like a shard of `bench`.

| Variant | 547/s: cores; heap | 47 members, 1,260/s: cores; heap |
| --- | --- | --- |
| Each connection holds its own records | 0.65 to 0.74; 80 to 92 MB | 1.16 to 1.26; 1,700 MB |
| **Connections share equal records** | 0.67 to 0.71; 100 MB | 1.24 to 1.29; 167 MB |
| That, with `KnownKeyScheme` | 0.33 to 0.35; 100 MB | 0.76 to 0.99; 170 MB |

A receipt takes 6,519 bytes alone, and 37,325 on average among the 47. The roofline with the library is 12,000 checks of 45 us, or 0.54 cores.

- The guess was that sharing would save time too. It does not: fingerprints already shared the checks, and each connection still decodes its copy.
  A length before each record would let a reader skip that, for an estimated third of a core among the 47. It was not built, since it changes the format for about 1 ms of a receipt's latency.
- Signatures are now checked in lists of 32, which lets a caller pass `KnownKeyScheme`. It is not the client's default: it needs a JVM option, 22 MB of tables and seconds of warm-up.
- A list can fail because of another connection's forged record. A thread that waited for it therefore checks its own items again.

## A list per proposal

**Problem.** The pass did not suffice. On 600 nodes, 2,522 of 150,067 proposals still had no receipt 70 s after the pause, and the receipt threads were again decoding blocks. There were four causes.

| Cause | Evidence |
| --- | --- |
| The index of a block held each record's words, and could go only as a whole. One waiting proposal kept the ballots of all decided ones. | The limit held 15 s of the busiest member's blocks |
| A client has a standby node watch each proposal. That counted as a subscription, and its receipt was never built, so its blocks stayed until the limit or for two minutes. | By reading. Every node is some client's standby. |
| A receipt thread that was 32 blocks behind skipped blocks, which made later receipts read the disk, which kept it behind | By reading |
| Reading a block hashed its body and entries, and decoded all its proposals and words | 60% of the backlog's samples |

**Change.** `BallotTracker` scans a block's encoded records, decodes only the words with a tracked number, and appends each ballot to its proposal's list. A list goes 2 s after its receipt, or after a decision that nobody
awaits. The option had been rejected above because it seemed to repeat the count; it does not, since `RecordSelector` counts the list. The pass uses the same scan. A slow thread reads the blocks that it missed.
The cache of Merkle nodes covers 65,536 entries in place of 8,192.

`ProofArchiveBenchmark` as above, with 30 lagging nodes. Both versions ran at the same time on four hardware threads of a loaded machine, three runs each; thread CPU time, least and most.

| Case | Before | After |
| --- | --- | --- |
| Backlog of 5,101 receipts, subscribed | 3.35 to 3.66 s | 1.00 to 1.22 s |
| The same, subscribed after the decisions | 4.28 to 4.42 s | 1.89 to 1.94 s |
| Backlog of 33 receipts, subscribed | 46 to 99 ms | 15 to 25 ms |
| The same, subscribed after the decisions | 711 to 758 ms | 311 to 341 ms |
| A prompt receipt at 540/s, subscribed | 89 to 99 us | 71 to 92 us |
| The same at 4/s | 1.6 to 1.7 ms | **1.7 to 2.0 ms** |
| A prompt receipt at 540/s, from the disk | 99 to 109 us | **152 to 173 us** |
| The same at 4/s | 6.0 to 6.2 ms | **10.9 to 12.2 ms** |

The benchmark has neither watches nor a slow thread, so the second and third cause have tests and no figure.

| Step or option | Verdict |
| --- | --- |
| The lists alone, with decoded blocks for the pass | 4.1 s for the first row against 6.1 s, in single runs under a higher load |
| Scans alone for every unprepared receipt | Failed. At 540/s from the disk, each bundle scanned 59 blocks, at 1,281 us per receipt. A block is now indexed at its fifth scan. |
| References only, and reads of single records from the log | Not built. The log leaves the page cache within the pause, and a part of a block has no checksum. |
| Send records before the decision, and keep them in the client's table | Not built. The table of the busiest client would hold about 400 MB by arithmetic. |

**Limit.** A late receipt costs 0.2 ms against 0.08 ms, because its records are sent again, and because this pause of 35 s exceeds the limit, now 96 MB: the oldest part takes one pass.
The memory of the busiest node in a pause therefore rose, while that of a standby fell.

## The client's part of the tail

The guess was that the clients of lagging nodes set the p99 at 600 nodes. The recordings of one run refute it. With each latency replaced by the median of the proposals of the same 20 ms, the p99 fell only from 597 to 593 ms (`cold`),
from 462 to 441 (`stall`) and from 718 to 703 (`throttle`). Under `delayed`, an expiry's receipt arrived 15 ms after the first client had one of that time, and 90 ms at the p99. The [standby](standby-node.md) was left as it is.

The longest gap of 1,023 ms in `epoch-change` was not the receipts of a new epoch either. It was the first proposal's latency in that step; the gap at the boundary was 274 ms. The scenario now starts the measure at the first receipt.

## Hedges moved receipts to the disk

With the lists, a further run on 600 nodes still had passes in 40 to 70% of the samples of three nodes' receipt threads, without a pause. The likely cause is the client, by reading. It sends an overdue proposal to a further node,
which had not watched it and so scans every block since its opening, while its prompt receipts wait. Each later hedge ended the oldest subscription. A light client has the budget to hedge every proposal that waits in a pause,
so their receipts all moved from the nodes that had prepared them to nodes that had not.

A hedge now goes to the standby. A third node gets the proposal only after half of its lifetime, if one of the two has delivered another receipt meanwhile. The gain was not measured.

**Cost.** Two nodes that both drop one proposal, and serve the others, delay it by that long.

## A client with many light streams

**Problem.** On 600 nodes a load generator needed 5 to 7 ms of CPU time per receipt, and two of nine fell up to 19 s behind. Each has about 67 streams, most with one or two proposals a second, so nearly every record arrives on every stream.

`ReceiptClientBenchmark` now models one generator: 67 streams, 407 receipts a second, paced records, and 95 KB per receipt, which is 310 Mbit/s. The guess that pairings dominate was wrong. Most records have one Ed25519 signature,
which is checked once for all streams. Decoding the choices of each copy was over a third of the Java samples, and three quarters of the allocation.

**Change.** A reader looks up known choices by their first 60 bytes and compares the rest, which needs no length field. Process CPU time with Shenandoah, three alternating runs on six cores that a build shared:

| Per receipt | CPU, ms | Allocated, KB |
| --- | --- | --- |
| Each stream decodes | 3.2, 3.8, 3.5 | 486 to 494 |
| **Known choices are compared** | 2.1, 2.8, 3.1 | 122 to 130 |

An earlier pair under the profiler had 2.0 to 3.0 ms against 2.1 to 2.2, so the gain in time is less certain than that in allocation. The benchmark has no sockets, and it does not reproduce the lag.

| Option | Verdict |
| --- | --- |
| `KnownKeyScheme` in the generator | Built and dropped. The training run includes `bench`, and the startup cache could not be written once it had loaded the vector module. It would save an estimated 0.4 ms per receipt. |
| One head check per block, whatever its certificate | Not built. By arithmetic, the few certificates of a block cost under 0.1 core. |

**A client that was behind did more work**, by reading. It hedged proposals whose receipt was in its own queue. When 64 MiB were unverified it closed the stream, and sent all its proposals again at once. Both now wait for the bundles
that had arrived by then, unless these wait for the node's transitions. `VerificationBacklogTest` fails without either change; the gain was not measured. A failover from a node that is silent or behind does not wait.
