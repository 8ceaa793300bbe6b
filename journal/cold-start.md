# The first load on new nodes

## Problem

The first 30 s at 3,000/s on 600 one-core nodes had a p99 of 2.2 to 7.9 s, against 0.7 s for release 0.1.0. Some runs on 126 nodes never
recovered: they fell to two large blocks a second, with a latency of 30 s. A node's two compilers need about 15 s of CPU time, and
half of all windows have a leader that has never led.

Unless a row says otherwise, figures are single runs of one real node among 599 emulated peers, on one core of a shared machine. Thread CPU
times varied by about 15% between equal runs.

## Why 0.1.0 needs no warm-up

It never was warm. In its first 5 s under load, on 600 machines, its replica thread took 228 ms/s against 190 later, C1 68 and C2 232.
The startup cache's profiles send a method to C1 code without profiling after 128 calls, so a cold node is only a fifth slower, and C2 at
nice 10 took just the idle time. At 11 blocks/s the node had that much to spare. Its start ended after 15 s of CPU time.

Later commits added to the first load what 0.1.0 did not have: C2 at nice 3, the comb verifier's trial, and a warm-up that was still running
or stopping. They also lost windows whenever a block was late, which made the next block larger. We did not separate these on machines. With the
current code and 0.1.0's way to start (the row "On first use"), the emulated node keeps up too, with no headroom.

## Design

The launcher's training records one node in a JVM of its own, so the profiles hold nothing of clients, commands or a second node. It
leads about a third of the windows, under three vote patterns, and is paused once. A started node then compiles what that one did, without running it:

1. `-XX:+AOTCompileEagerly` compiles a recorded method once all classes that its recorded compilation saw are initialized.
2. A thread at nice 19 initializes the training's 6,000 classes, in the same order, in under 0.5 s of CPU time.
3. During the start, a compiler directive makes C1 compilations blocking. The JVM requests C1 and then C2 for a method, and drops the
   second request if the first is still queued. Blocking also keeps the C1 queue short, which the JVM scans whole for every task.
4. C1 runs at nice 3, and C2 at nice 10.

## Options

The first 10 to 12 s of unanimous load, after the compilers had become idle. Each group of rows ran at the same time. CPU time is in ms/s.

| Option | Start, CPU s | Process | Replica | C1 | C2 | First own window: build mean / max, ms |
| --- | --- | --- | --- | --- | --- | --- |
| A scratch network of four nodes in the idle process | 36 | 522 | 234 | 10 | 131 | 17 / 38 |
| Eager, straight to C2 (`SkipTier2IfPossible`) | 23 | 500 | 219 | 20 | 123 | 15 / 31 |
| | | | | | | |
| On first use | 12 | 936 | 360 | 128 | 268 | 41 / 86 |
| Eager, without step 3 | 17 | 826 | 286 | 21 | 360 | 22 / 37 |
| | | | | | | |
| Eager, without step 3 (21 blocks/s, not 13) | 18 | 979 | 397 | 30 | 333 | 22 / 48 |
| **Eager (21 blocks/s)** | 20 | 753 | 363 | 38 | 134 | 15 / 34 |

The scratch network also left 100 MB more resident, made the node depend on testbed code, and was skipped by a node that started into a load.

Eager compilation has a price for that node. It is ready 1 to 3 s later than one that compiles on first use (about 9 s against 7), and it is no slower in its first blocks after that.

Nodes that share cores pay more: `demo` on two cores took 18 s instead of 9, in two pairs of runs. A loopback devnet therefore compiles on first use.

About 50 to 75 methods still deoptimize in the first 4 s, mostly on lambda types and on the `hashCode` and `equals` of records, whose call sites the cache does
not link. Class loading, initialization and linking together took under 50 ms of the first 2 s.

## On 600 machines

`8c42b1e2` had the design without step 3. The load began 45 s after the start and lasted 19 s, in one run each: p50 / p99 362 / 496 ms with 70 ms between blocks,
and 415 / 662 with 45 ms. In the second run a quarter of the nodes had each variant. These are their means in ms/s:

| Variant | Start: C1, C2 | First 6 s: replica, C1, C2 | Next 14 s: process, replica, C2 | `delayed`, 3 minutes later: replica, C2 |
| --- | --- | --- | --- | --- |
| Eager, without step 3 | 204, 116 | 256, 49, 367 | 658, 246, 206 | 279, 59 |
| On first use, as in 0.1.0 | 65, 119 | 278, 121, 315 | 711, 243, 259 | 280, 60 |
| Eager, with inlining to depth 9 and 150 bytes | 216, 185 | 266, 51, 447 | 882, 254, 430 | 268, 118 |

So eager C1 code alone gains little, which confirms that a node needs no warm-up while C2 yields and a core has time to spare. More inlining
saves 4% of the replica thread after minutes, and costs more than that in C2 for the whole run. The limits stay.

With step 3 (`40c20454`, one run on other machines and with other changes), the first 19 s had 372 / 596 ms. The mean node's start took 26 s of CPU time and ended
after about 40 s, against about 40 s of CPU time and 55 s with the scratch network. Its replica thread took 209 ms/s in the first 6 s and 207 in the next 14, and C2 128 and 63.
After the first two windows, first-time leaders built a block in a mean of 12 to 22 ms, and the others in 16 to 18. Those two took 26 and 31 ms, and their seconds set the p99.

A node's compilation log showed 155 deoptimizations when `delayed` began, many in Netty's TLS code, which the peer connections share. The training
now reaches its webhook over TLS. That was not measured by itself.

C2 stays at nice 10, and does not go lower for a leader. A deoptimized method with a mature profile is interpreted until C2 has compiled it again, so a saturated node
must give C2 some time, and an unprivileged process cannot raise a priority that it has lowered.

## What failed

- **`SkipTier2IfPossible`** was best on an idle node and ruinous otherwise. A hot method stays interpreted while it waits for C2: the genesis keys took 3.6 s
  instead of 1.9, and a node that started into a load still decided under half of it after 20 s.
- **`AOTCompileEagerly` alone**, with the cache of a whole training network, gave a p99 of 60 s on 126 nodes. We did not reproduce that. A likely cause is the queues of thousands
  of methods, which raise the JVM's thresholds for hot code. The launcher now turns that feedback off.
- **`Tier3LoadFeedback=0`** is accepted by JDK 25.0.3, which then compiles only trivial methods. The launcher uses a large value.
- **Pacing the class initialization**, and running the JVM's replay thread under `SCHED_IDLE`, gained nothing. Most requests come from the classes of the start.
- **The scratch network at nice 4** outranked the compilers (p99 30,764 ms on 126 nodes, against 727 at nice 19 and 3,714 without it).
- **Both compilers at nice 3** take the time from the replica (5,725 ms in the same series). Ignoring the cache's profiles gave 6,953 ms.
- **Trap limits of 0** were suspected to matter for first-time leaders. Side by side on 600 machines they cost 25 ms/s and did not shorten a build. Nor
  did `Tier0ProfileDelayFactor=1`. First-time leaders built in 23 to 37 ms there, and others in 22 to 35, so the 80 to 135 ms of an earlier run were not reproduced.
- **The comb verifier in the training.** The JVM cannot write a cache after it has loaded the Vector API's module.
- The JVM's WhiteBox API could order each compilation exactly. It needs a class on the boot class path and prints a warning for each method that this lacks, so it was not tried.

On one core the training's full load failed for 90% of its proposals, so its rate and block interval now follow the core count.

## The rest of the start

| Cost at 600 nodes | Change |
| --- | --- |
| 600 proofs of possession, 1.4 s, at the first start | One pairing product |
| Netty encrypted the TLS key for a key store in memory, twice: about 0.5 s | The JKS type |
| A median of 1,003 handshakes per node, since both ends of most pairs dialed | Beyond the 128 heaviest peers, the lighter end has 10 s to dial first. The median fell to 705 |

`4c4e7cd0` deferred all dials to lighter peers, which would have made a restarted heavy node wait for their backoff.
