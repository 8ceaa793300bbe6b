# A node's memory and compiler time

## Problem

The goal was 256 MB of RSS at 3,000 decisions/s with 600 connections. **It is not met.**

All runs are four-node devnets with `-XX:ActiveProcessorCount=1`, offered 3,000 decisions/s for 40 to
60 s. The machine's load average was 60 to 128 on 32 cores, and most runs fell behind the offered
rate. CPU times and sizes are comparable within a pair that ran side by side; latencies are not usable.

## The heap grew without bound

RSS reached 407, 493 and 534 MB in 40 s, with 60 to 70 MB of live objects. The first guess, a leak, was
wrong. The serial collector of JDK 25 expands the old generation on each promotion and collects it only
at `-Xmx`: a ten-line program with 20 MB live ran its first full collection at 1,019 MB. A node promotes
5 to 6 MB/s, because caches hold recent blocks for seconds. All nodes would also have reached the limit,
and paused, at about the same time.

| Option | Peak RSS | Note |
| --- | --- | --- |
| Serial, `-Xmx1g` | 534 MB and growing | |
| G1 with `GCTimeRatio=4`, beside the above | 573 MB | No gain |
| Larger survivor spaces (`-Xmn48m`, `SurvivorRatio=2`) | 391 against 493 MB | Still grows; collector CPU 2.5 against 1.7 s, with fewer decisions |
| A small `-Xmx` | not run | The queues' limits add up to more, so an overload would kill the node |
| `HeapTrimmer`: a full collection after about 48 MB of growth | 338 MB after 60 s, all 179,893 receipts verified | Pauses of 100 to 150 ms every 9 s on the loaded machine |

`HeapTrimmer` was used until [G1 replaced the serial collector](collector.md). Its threshold is randomized, and a leader postpones it. Its effect on p99 has not
been measured on a quiet machine; `-XX:+DisableExplicitGC` gives the comparison.

The launcher later got 16 MB survivor spaces as well (journal/cpu-cost.md). With both, at a load
average of 50, a node verified all 149,965 receipts with no full collection and peaked at 301 MB (185 MB
idle). With 599 connections, 596 of them to silent nodes, it ran three full collections and peaked at
374 MB (218 MB idle), and 1,544 of 149,757 requests missed the 10 s timeout.

## What remains

Before the larger survivor spaces: of the 338 MB, 79 MB is mapped files (the startup cache, the JVM and native libraries), about 125 MB is
heap and the rest is compiled code, RocksDB and allocator arenas. An idle node has 178 MB, and 194 MB
with 599 connections and a 600-node snapshot, so connections are not the problem. With those 599
connections an overloaded run peaked at 433 MB. Reaching 256 MB needs less promotion, by caching encoded
instead of decoded blocks, and smaller RocksDB buffers.

## Compiler time

C2 was the busiest thread of a new node. With `-XX:MaxInlineLevel=5 -XX:FreqInlineSize=60
-XX:InlineSmallCode=700`, in three side-by-side pairs (the second node of each pair also had one of the
heap settings above, or a smaller young generation):

| CPU seconds | Default | Less inlining |
| --- | --- | --- |
| C2 | 9.8, 12.3, 13.3 | 4.7, 5.8, 5.2 |
| Replica thread | 7.2, 10.7, 9.8 | 7.2, 11.1, 9.6 |

The launcher uses these flags. The cost in a fully warm node was not measured. C1 alone needs only
1.4 s of compiler time, but the replica thread took 8.8 s instead of 7.2 s for fewer decisions.

## At 600 nodes

Heavy nodes had 60 to 100 MB live, promoted 2 to 3 MB per young collection, and reached 515 to 690 MB of RSS with
independent votes or a backlog. None of this showed on small networks. These changes follow from the collector's logs,
two class histograms and the code. They were not measured singly.

| Cause | Change |
| --- | --- |
| A collector kept each vote for 30 s, as 11 objects | One array of signatures per signer and window |
| A decided batch kept its tally, with 600 vectors, for 10 s | Evicted after 2 s |
| One undecided proposal keeps its whole batch cached: 33,000 to 36,000 proposals | The cache holds 8 MiB, not 24 |
| The next leader's full collection could span the handoff | It postpones the collection, by up to 32 MB |
| The threshold doubled a large live set | 96 MB or 1.5 times the live set, randomized by 20% |
| The heap stayed at 335 MB with 84 MB live | It shrinks after a full collection; in a test program from 409 to 191 MB |

The tally cache keeps its 16 MiB, because a leader polls the tally of every batch for which it holds a sheet. A leader's
heap still grows unchecked until its window ends.

Beside the heap, a node had 225 MB resident: the startup cache 78, native allocations 75, libraries 27, compiled code
about 16, and smaller mappings. With the young generation's 64 MB, that rules out 256 MB.
