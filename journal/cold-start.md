# The first load on new nodes

## Problem

The first 30 s at 3,000/s had a p99 of 1.9 to 6.7 s on 126 one-core nodes, against 0.95 to 1.2 s for release 0.1.0. Some runs never
recovered: they fell to two large blocks a second, with a latency of 30 s.

A node's two compilers need about 10 s of CPU time, and run at nice 10. A cold node is saturated, so they get almost none, and the node
stays cold. In a collapsed run, the C1 thread spent two thirds of its time in `select_task`, scanning its own queue. The comb verifier
made that worse. Its trial compiled only the field arithmetic, and then switched to tables while SHA-512 and `BigInteger` were still
interpreted: 163 of the verifier's 207 ms per second, which is slower than the library.

## Options

126 nodes in three regions, one cluster, one run per row. The first 18 s at 3,000 unanimous proposals/s, after 30 to 45 s without load.

| Option | p50, ms | p99, ms |
| --- | --- | --- |
| `a46afe3` | 1,016 | 6,680 |
| The parent of this change | 640 | 3,714 |
| Compilers at nice 3 | 1,050 | 5,725 |
| No replay of the startup cache's profiles | 1,312 | 6,953 |
| `-XX:+AOTCompileEagerly` (30 s of load) | 35,252 | 59,851 |
| A scratch network in the idle node, at nice 4 (30 s of load) | 8,849 | 30,764 |
| **The same at nice 19** | **384** | **727** |

The scratch network is four nodes with their own keys and ledger, and the load generator, at 300 proposals/s for 7 s under each of three
vote patterns. It is the network that trains the startup cache, so no second stand-in for the node's paths exists.

## What failed

- **The scratch network at Java's lowest priority, nice 4.** Its 60 threads outranked the compilers, which got 7 s in 40 s. The queue
  of methods grew, and the real load found it full. The launcher now maps that priority to nice 19. A run without any warm-up collapsed
  in the same minutes (p99 33,639 ms, after only 15 s without load), so the machines may have had a part in it.
- **Raising the compilers' priority.** They then take the time from the replica, and blocks queue instead.
- **Eager compilation** failed as it had before, now without a second option beside it. We did not find out why.

## At 600 nodes

The start itself takes a slow machine's core for 30 s: the genesis keys, about 1,050 TLS handshakes where 599 would do, the rejoin and the
comb tables. After 45 or 55 s most nodes had not finished their warm-up, and after 70 s all but 20 had.
[block-pacing.md](block-pacing.md) has the runs. All are slower than 0.1.0 on new nodes, and we do not know why that release needs no warm-up.

The compilers now run at nice 3 after all. With 45 s before the load, nice 10 led to refusals and nice 3 to a p99 of 2.8 s, but on different
clusters, so this is weak evidence against the single run above. Letting only the lighter node of a pair dial should save 40% of the
handshakes (`4c4e7cd0`, not measured and removed again).

## Cost

About 20 s of CPU time, 25 MB of scratch files and 60 MB of resident memory after each start of an idle node. A node that starts into
a loaded network skips it, and is as cold as before. A loopback devnet skips it too, because its nodes share cores.
