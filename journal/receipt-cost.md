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

**Limit.** Past 96 MB or 2 minutes, the oldest proposals use the disk. Their blocks are decoded once per backlog, unless their ballots span more than the 64 MiB.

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
