# The fixed cost of a block

## Problem

A decision takes 2.5 block intervals, and the cost of a block sets the interval. On 600 one-core nodes at 7/s the median node needed 19 ms per block, against a budget of 6,
and [blocks every 50 ms](where-the-time-goes.md#with-a-shorter-interval-and-paced-late-records) left slow followers behind for good.

**The budget is still missed.** The changes below save 5 to 8% on a follower that keeps up. One that is late now pays less per block.

## Where the time goes

CPU time in ms per block under `unanimous`, without the compilers, from one profile each with async-profiler. The second column is four followers of a real cluster of 600.
The others are `bin/replay-benchmark` on a busy machine; on a quiet one the same work takes 25 to 45% less. The last column is `a64bf266`, and the others are `7aeba6f1`.

| | Follower, 7/s | Follower, 3,000/s | Leader, 3,000/s | Leader, 7/s |
| --- | --- | --- | --- | --- |
| Blocks per second | 16.4 | 13.6 | 10.5 | 13.3 |
| Two certificates | 4.1 | 3.9 | 4.3 | 3.5 |
| Aggregates of ballots | 0.8 | 2.4 | 2.1 | 1.1 |
| BLS signatures | 0.8 | 0.9 | 1.0 | 0.8 |
| Ed25519 checks | Under 0.5 | 2.3 | 2.9 | Under 0.5 |
| Appends and syncs of the journal and the block | 0.9 | 1.0 | 1.5 | 1.5 |
| Execution, commit and flush | 2.0 | 10.5 | 10.5 | 1.9 |
| Sockets and TLS | 1.2 | 2.1 | 9.0 | 3.6 |
| Timers | 1.2 | 1.1 | 1.6 | 1.7 |
| The pool of records; the held records | | | 4.1; 3.1 | 3.6; 1.5 |
| Heartbeats | | | | 2.8 |
| **All** | **14** | **44** | **60** | **34** |

At 7/s a follower's block takes 2.5 pairing checks, 2.5 BLS signatures, 4.1 syncs, 49 KB of writes and 0.3 MiB of allocation. `strace` counted about 75 system calls, of which 29 were `futex` and 11 were sends.
The benchmark has no turns as a collector or relay. In the real followers' profiles, forwarding parts took 0.3 ms per block, and aggregating votes 0.15.

Three guesses were wrong. Sockets are a twentieth of a real follower's time. The timers that scan 600 peers take under 3 ms a second. And unoptimized code is not the cause:
on a leader at 7/s, the interpreter and profiled C1 code had 37 of 490 ms a second. Apart from BLS, which is 40% at 7/s, the profile is flat.

## Changes

| Change | What it removes |
| --- | --- |
| A certificate of the current window waits for the messages that have already arrived. The highest finalization is verified first, in one product with the notarizations above it. | A node that reads the four certificates of two blocks together makes one check in place of four, and signs no finalize vote. A node in time gains nothing, and polls once more. |
| The curve point of a signed message is cached for the check of its aggregate | In the profiles, 0.26 ms per block for the certificates, and up to 0.1 for the aggregates |
| Adjacent equal records share their anchor, choices and hash, and a held record knows its route | Allocation and lookups for each of a leader's 600 records per block |

No certificate takes effect unverified. The order is one that the network could also have produced. A certificate that can change the leader, or that is four views ahead,
is verified on arrival, because the next message may depend on it. A skipped certificate is not compared with the held votes, like one that arrives after its view's commit.

All three together, `b0e511f0` against those three commits, in three alternating pairs of 20 s. The emulated leaders send a block every 50 ms. The host was slow in the third pair.
"Stopped" is the nominal share of each 10 ms between SIGSTOP and SIGCONT. A commit counts from the block's timestamp, and cannot come before 160 ms.

| Node | Figure | Before | After |
| --- | --- | --- | --- |
| Follower, 7/s | CPU ms/s | 197, 194, 298 | 179, 183, 274 |
| Follower, 3,000/s | CPU ms/s | 373, 360, 625 | 344, 345, 565 |
| Leader, 3,000/s | CPU ms/s | 434, 452, 739 | 427, 406, 652 |
| Leader, 7/s | CPU ms per block | 18.2, 20.1, 36.2 | 16.9, 17.3, 28.0 |
| Follower, 3,000/s, stopped 50% | Commit p99, ms | 200, 199, 1,016 | 193, 193, 333 |
| The same, stopped 65% | Commit p99, ms | 256, 280, 1,208 | 217, 218, 1,093 |
| `independent`, stopped 40% | Commit p99, ms | 197, 199, 1,029 | 203, 195, 306 |

The last two changes were not timed by themselves. The first one alone, on a busy machine:

| Setup | Before | After |
| --- | --- | --- |
| `independent`, stopped 60%: commit p50 / p99, ms | 195 / 534, 235 / 604, 224 / 724 | 259 / 602, 200 / 344, 199 / 273 |
| 16 new nodes and their clients on four cores, offered 1,500/s: decisions a second, one pair | 730 | 678 |

So it helped the slow follower in two pairs of three. It did not help the overloaded network, whose 1.7 blocks a second make the fixed cost irrelevant.

On 600 real nodes, `127ca6cb` had these changes among many others. Under `unanimous` it made 16.6 blocks a second, and the slowest node's 90th percentile of commits was 204 ms, so none fell behind. That was one run.

## Not built

The figures are estimates from the profiles.

| Option | Why not |
| --- | --- |
| A finalization waits for the next notarization, to share its product | It saves 1.3 ms per block, and delays each receipt by up to an interval. |
| Finalize every second block, at a shorter interval | The wait for the finalization takes back what the interval gains. |
| Light nodes vote only when a certificate is late | It would halve the median node's cost, and not that of the heavy nodes, which limit the interval as much. Quorums would need 84% of the heavy weight. |
| Fewer blocks at 7/s | A decision needs two, and the leader made 1.8. Fewer mean [a longer wait](low-rate-latency.md). |
| Relays sum their groups' signatures | It saves a leader about 7 ms per block, but only under equal votes, and [each relay needs a pairing](ballot-path.md). It is the largest item left. |
| One append for the block and the vote | 0.4 ms and 8 KB per block, and [the signer can be another process](bytes-per-decision.md#syncs-per-block). |

## Bytes at 7/s

A leader of 600 nodes wrote 183 KB per decision in its second minute, where 100 are allowed. By thread, the held signatures took 671 KB a second, the signing journal 359, the pending blocks 200 and the ledger 49.
The first figure is the 4,200 records that it receives a second: most are still held at the next write, which [the limit of 290 ms](signature-log.md) requires. Their signatures alone are 270 KB,
so no encoding meets the limit. Sums from the relays would. This is unchanged, and the 429 KB of the worst real node were not reproduced.
