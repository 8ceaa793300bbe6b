# A mirror that reuses the node's routes

A regulator could keep a live copy only with a member's help, and every reader loaded a voting node.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Verification | Reuse `Auditor`; check before each commit | `Auditor` commits before its signature checks end, which is right for a verdict and wrong with readers. The mirror checks up to four segments ahead on a pool, and commits a block after its check. |
| The barrier | Forward each to a source; none; wait for the heads already shown | Forwarding puts the readers' load back on the nodes, at 600 messages each, and fails with the sources. With none, a new mirror answers 404 for a decided proposal. The third sends nothing. |
| Following | Poll `/v1/blocks`; wait there | Its 404 costs a barrier, so `wait_ms` answers 204 without one. |
| A fork by retired keys | Continue, as a node does; stop | A mirror that copied the forged branch first would call the true one retired. It stops. |
| Being current | A source answers; it also confirms | The first version took any answer. A mirror behind a mirror whose nodes were paused stayed ready. Now it reads the source's phase every 5 s, and runs a barrier there only while no block arrives. |

## Measurements

`bin/measure-mirror`, on a quiet 32-core EPYC machine unless noted. Copy rates include the start of the JVM.

| | Runs |
| --- | --- |
| Copying 2 million entries on eight cores | 46,451; 65,149; 53,189 entries/s. The first had 24 s of CPU steal over its whole run. The target was 50,000. |
| Copying 20 million, on three busy cores shared with the source | 21,781 entries/s; peak memory 1,350 MB, as at 2 million |
| Copying 20 million, on eight cores of a busy machine, shared with the source and a build at the lowest priority | 27,358 entries/s, in one run, so the target is missed there. The indexes were complete when the copy ended. Not run on a quiet machine. |

The executing thread limits the copy: it was busy for 82% of a sample of that run, 26 us per entry, while the mirror used 4.5 of the eight cores. In a profile at 2 million, 75% of that thread was the
ledger's execution and 25% the commit. Untried: the audit's parallel collector, whose pauses readers would see.

Four one-core nodes at 3,000/s, with ten one-core mirrors on the first node. The p99 is that of all proposals, in alternating runs of 15 s.

| Design | p99 without mirrors, ms | With ten | Age of a mirror's head: p50; max |
| --- | --- | --- | --- |
| A request waits at the source, and is answered at each commit | 103.5; 80.8; 82.9 | 93.8; 95.0; 94.9 | 69 to 76; 285 |
| Requests 300 ms apart under load (`6e906160`, on another machine) | 93.5; 96.0; 109.4 | 106.5; 125.3; 115.0 | 328 to 356; 1,001 |

The target of a tenth is missed: the two warm pairs rose by 18% and 14%. The guess was that ten answers at each commit compete with the receipts, so that fewer, unsynchronized requests
would help. They rose by 14%, 31% and 5%, so that was removed.

## Encoding a segment once

The second guess was the work per answer: each of ten requests took a query thread and encoded the same blocks. `9013bd9c` kept one encoding of the newest blocks and answered from
the request's thread; `17a17601` removed it. The script now keeps its sampler off the nodes' cores, warms up each load for 8 s, and has a control: nine mirrors follow the tenth, which
loads the machine as much and the source a tenth as much. The first two rows alternated, each run on a new network, in the order none, ten, none, control.

| Design | p99 before; with ten; after, ms | Rise over the mean of before and after | Control, ms | The source's CPU with ten; after |
| --- | --- | --- | --- | --- |
| An encoding per request | 95.6, 97.9, 96.1; 97.5, 89.2, 85.5; 93.1, 96.9, 82.1 | 2%; -3%; 11% | 101.9; 105.8; 92.8 | 72 to 81%; 52 to 59% |
| One shared encoding | 90.1, 109.8, 80.4; 103.1, 110.6, 79.1; 88.7, 112.0, 93.3 | 29%; 21%; 23% | 103.3; 86.6; 97.0 | 79 to 83%; 53 to 58% |
| An encoding per request, with the mirrors' data in memory, on another machine | 117.5, 128.8, 122.7; 122.7, 172.2, 97.2; 100.0, 161.0, 108.3; 97.4, 103.9, 93.4 | 7%; 57%; 55%; 9% | Not run | 76 to 92%; 52 to 74% |

Sharing saved no visible CPU time and was worse in every run. The likely cause, not tested, is that the query threads' low priority lets receipts go first. A third guess was the mirrors' writes
to the nodes' disk; without them the rise remained, though the first three of those four figures come from runs with 10 s of CPU steal. The control raised the p99 by 4 to 28% over the run before it, so
one machine cannot separate the source's work from that of ten neighbors, and runs without mirrors differ by more than the tenth. Mirrors on other machines are untried.
The head's age was 74 to 109 ms at the median, and at most 457 ms.

## The source's threads

To remove the neighbors, a script made the requests of ten mirrors from one core, and verified and stored nothing: about 27 answers of 43 KB per second each. On a busy machine, in alternating runs:

| | Without followers | With ten |
| --- | --- | --- |
| p99, ms | 220; 211; 221 | 256; 266; 260 |
| The source's core, % | 83; 78; 79 | 92; 90; 88 |
| Its HTTP event loop | 8.9; 6.6; 7.7 | 12.4; 11.8; 11.0 |
| Its request threads | About 2 at most | 4.3; 4.0; 3.7 |
| Its query threads, which encode | About 2 at most | Below 3 |

So the source's own work raises the p99 by 17 to 26% on a core that is already 80% busy, and the target is missed. That work is HTTP handling and socket writes more than encoding, which explains why
sharing gained nothing.

## Batched requests for shared blocks

Each of the two failed designs removed one cost and left the other. Spaced requests ask for blocks that have left the 200 ms of the cache, so each mirror's answer read, hashed and copied them again:
by the code, about six allocated bytes per byte sent, which is more than the node's own work allocates. A shared encoding still left 270 requests a second. Now both are removed, and were not timed singly:

- `RequestPacer` waits 1 ms per 500 bytes of the last answer, up to 400 ms. A ledger below 500 KB/s is followed block by block, and a reader that waits for a shown head ends the interval.
- The source reads a new block once into a cache of 1 MiB, and each answer is a list of buffers over the same bodies.

A stream on an event loop of low priority was not built: it needs a new wire format and a second event loop, to remove the remaining 25 requests a second.

`ROUND_COUNT=1 MIRROR_DISK=/dev/shm bin/measure-mirror follow`, in the order of the rows. The host was contended in all but the last run.

| Build | CPU steal, s | p99 before; with ten; after, ms | p50, ms | The source's core, % | Age of the head: p50; max, ms |
| --- | --- | --- | --- | --- | --- |
| Old | 49 | 92; 217; 170 | 67; 99; 90 | 59; 88; 77 | 109; 330 |
| New | 60 | 159; 164; 149 | 95; 93; 86 | 98; 80; 70 | 416; 784 |
| Old | 68 | 309; 225; 128 | 72; 122; 80 | 75; 94; 71 | 115; 545 |
| New | 26 | 121; 455; 118 | 78; 71; 77 | 79; 71; 74 | 300; 618 |
| Old | 40 | 145; 168; 128 | 90; 97; 83 | 98; 92; 71 | 104; 457 |
| New | 3 | 81.9; 84.3; 82.5 | 63; 63; 62 | 51; 53; 54 | 326; 683 |

The p99 rose by 7% and 3% in two runs. In the third, one stall of about 0.5 s set it, while the p50 and the p90 fell. Its cause is unknown; a run without mirrors had one of 0.4 s.
The mirrors no longer show in the source's CPU time or the median. The price is a head that is 0.2 to 0.3 s older at the peak.

## Comb tables and a larger cache

The mirror verified proposals with the library, at about 45 us each. It now uses the node's [comb tables](comb-verifier.md), and has an index cache of 128 MiB in place of 16.

| Copying on eight cores, entries/s | 2 million | 20 million | The executing thread, us per entry |
| --- | --- | --- | --- |
| Comb tables; a busy machine, shared with the source | 33,229; 35,361, both beside the ledger's generator | 48,235 | 18.9 |
| And the cache, with a compressed index | | 48,301 | 19.0 |
| And cheaper counting in the ledger, at a load average of 30 to 68 | 38,562, under a profiler | 45,983 | 20.2 |
| The same on a quiet machine, with the source on other cores | 66,050; 69,220 | 68,407 | |

So the target holds on a quiet machine, in one run at 20 million, and is missed by 3 to 8% on a busy one. The old build was not run again. The cache gained nothing for the copy; it is there for [pages](query-indexes.md#parallel-reads).
On the busy machine an entry took 84 to 92 us in all, of which 22 to 24 were signatures (three quarters BLS) and 23 to 25 the query indexes. Those were complete 84 to 144 s after the copy.
The executing thread is still the limit: 28% of it is the map of values, and 11% the merge into the write buffer. Untried: deriving and merging the index's rows on another thread, for about 13%.
