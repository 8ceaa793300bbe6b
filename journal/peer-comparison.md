# Comparison with BFT-SMaRt and libhotstuff

The requirement is twice the highest sustained rate of BFT-SMaRt on the same cores. **It is not met.** Commit `ebd0b45e` reached 1.5 times
that rate at 16 nodes, and 0.9 times at 64 nodes, where each system has only one usable run.

## Commit `ebd0b45e`

Nodes and clients shared 16 vCPUs of a 32-vCPU AMD EPYC virtual machine, on loopback. Other work ran on the other 16 vCPUs, with a varying
load. Steal time was under 1% in every step. Each run used a new network, and the tables list the runs in their order, in which those of 64 nodes came
between the second and third runs of 16. A step passes if no request fails and the p99 is within the limit. No Cirrane proposal had a wrong outcome.

A step's cell is the offered rate per second, then p50 / p99 in ms. Steps lasted 12 s, and bold ones failed. A warm-up is given as rate x seconds.

### 16 nodes, p99 limit of 1 s

| Run | Warm-up | Steps | Highest rate |
| --- | --- | --- | --- |
| Cirrane 1 | 3,000 x 12, 8,000 x 20; 3.0% failed | **12,000: 6.1% failed** | None: the first step was too high |
| BFT-SMaRt 1 | 3,000 x 10, 5,000 x 15 | 6,000: 198 / 381; **7,000: 366 / 1,961** | 6,000 |
| Cirrane 2 | 2,000 x 12, 5,000 x 18, 7,000 x 15 | 8,000: 562 / 964; 9,000: 559 / 867; **10,000: 613 / 1,118; 11,000: 977 / 2,369** | 9,000 |
| BFT-SMaRt 2 | 3,000 x 12, 5,000 x 23 | 6,000: 189 / 360; **6,500: 892 / 2,163** | 6,000 |
| Cirrane 3 | As in run 2 | 8,000: 299 / 449; 9,000: 404 / 606; **10,000: 794 / 1,452; 11,000: 821 / 1,411** | 9,000 |
| BFT-SMaRt 3 | 3,000 x 12, 4,500 x 23 | 6,000: 217 / 555; **7,000: 0.6% failed** | 6,000 |
| Cirrane 4 | As in run 2 | 8,000: 227 / 443; 9,000: 191 / 333; 10,000: 201 / 389; 11,000: 182 / 325 | 11,000, the last step offered |

The ratio is 1.5 in runs 2 and 3. Run 4 used the same settings, and still had 14% idle time at 11,000/s. The other vCPUs may have been less busy, which
was not recorded. No run of the peer followed it, so it gives no ratio.

### 64 nodes, p99 limit of 3 s

| Run | Warm-up | Steps | Highest rate |
| --- | --- | --- | --- |
| Cirrane 1 | 200 x 45, 600 x 30, 1,200 x 20; 21% failed | **1,500: 19% failed; 2,000: 33% failed** | None |
| BFT-SMaRt 1 | 600 x 25, 1,000 x 30; 14% failed | **1,200: 94% failed** | None |
| BFT-SMaRt 2 | 450 x 50, 650 x 25, 850 x 15 | **1,000: 11% failed** | None; the warm-up at 650 was within the limit |
| Cirrane 2 | 300 x 100, of which 48% failed; 700 x 35 | 800: 783 / 1,313; 1,100: 867 / 1,283; **1,400: 3.8% failed; 1,700: 14% failed** | 1,100 |
| BFT-SMaRt 3 | 500 x 50, 700 x 25 | 800: 1,082 / 1,755; 1,000: 1,021 / 1,558; 1,200: 890 / 1,318; **1,400: 11% failed** | 1,200 |

The ratio of the last two runs is 0.9, which is within one step of 1. The first guess, that a minute or so of warm-up suffices, was wrong for both systems. Their compilers
still used 1.7 and 2.5 cores in the last steps of these two runs, so longer runs may raise both rates. There was no time for three usable runs each.

### What limits Cirrane

The CPU: at most 4% of it was idle in a failed step. The table gives cores, summed over all nodes by thread name.

| Threads | 16 nodes, run 3, 10,000/s | 64 nodes, run 2, warm-up at 300/s | 64 nodes, run 2, 1,400/s |
| --- | --- | --- | --- |
| `replica` | 5.7 | 4.9 | 6.7 |
| JIT compilers | 0.45 for C2 | 6.6 | 1.8 |
| `worker` | 1.2 | 0.35 | 1.3 |
| `storage-flush` | 0.9 | 0.3 | 1.1 |
| `api-io` | 1.1 | 1.1 | 1.0 |
| `signer` | 0.4 | 0.3 | 0.6 |
| Garbage collection | 1.2 | Under 0.2 | 0.4 |
| The load generator | 2.1 | 0.6 | 0.9 |

- **The replica thread's time hardly depends on the rate.** At 16 nodes it used 5.7 to 6.1 cores from 7,000 to 11,000/s. At 64 nodes it used 6.7 at both 800 and
  1,700/s, while blocks became less frequent. That suggests a cost per block, but no profile was taken.
- **At 16 nodes the p99 fails first,** without refusals up to 11,000/s. Garbage collection grew from 0.5 cores at 8,000/s to 1.2 at 10,000/s.
- **At 64 nodes a node gets 0.22 cores.** Blocks came every 252 ms at 1,100/s and every 316 ms at 1,400/s, against a configured 70 ms. No window was nullified
  in either step. Of the 637 failures at 1,400/s, 559 were `overloaded` and 78 `unavailable`. The mean wait for a block was 353 ms at the median node and 1.4 s at
  the worst, close to the 1.5 s of [the admission limit](fair-admission.md). Which check refused them was not recorded.
- **64 new nodes cannot serve even 300/s.** The compilers took 6.6 of the 16 cores during the first 100 s of load, and half of the proposals failed.

### Settings

| System | Settings | Load |
| --- | --- | --- |
| Cirrane | `devnet up` with its defaults: 16 equal weights, or the weights of `cooperative-64.csv`. TLS, fsync and every signature check. | `bench` with unanimous votes, a new seed per step and a 10 s timeout; every receipt verified. Each step began with 3 s of unmeasured load. One JVM ran all steps of a run, so that the generator stayed compiled. |
| bft-smart/library `681cec8c` | JDK 25, serial collector, two processors per JVM, a trained AOT cache, nice 10; P-256 by Corretto with one shared key pair; batches of 1,024 with a 200 ms batch timeout; a 60 s request timeout; 100,000 pending requests per client; no state log and no disk; a service that echoes 8 B | Open loop, Poisson, from 4 clients in one JVM; signed random requests of 256 B. A request needs f + 1 correct replies, and fails if it lacks them 2 s plus the p99 limit after its step. Steps followed each other without a pause. |

BFT-SMaRt's retry of replies was removed, as below, and all its sockets listened on 127.0.0.1. Two of its settings varied, because it did worse at 64 nodes than in the closed loop below:

| BFT-SMaRt run | `system.numrepliers` | The clients sent |
| --- | --- | --- |
| 16 nodes, run 1 | 0 | Each request at its scheduled time |
| 16 nodes, run 2; 64 nodes, runs 1 and 2 | 2 | The same |
| 16 nodes, run 3; 64 nodes, run 3 | 0 | In bursts every 10 ms; every 50 ms. The wait counts as latency. |

At 64 nodes the two changes were made together, so the gain of each is unknown. In the failed steps of its third runs, the peer's Netty threads, which check the signatures, used 9.4 and 7.8 cores.

## Commit `af3457b`, with libhotstuff

### Problem

The target was twice the peak rate of BFT-SMaRt with 64 replicas on the same cores. **It is not met:** the ratio is 0.84
to 0.95. With 100 proposals per signature, Cirrane reached 0.25 to 0.36 of libhotstuff's rate.

The guess was that BFT-SMaRt's all-to-all votes would limit it. With batches of 1,024 they do not. Both systems then
check one signature per request on every replica. At about 70 us for Ed25519 on a saturated machine, 16 vCPUs and 64
nodes allow at most 3,600/s with no other work, which is only just twice BFT-SMaRt's rate.

### Results

Replicas and clients shared 16 vCPUs of an AMD EPYC virtual machine, on loopback. The systems ran in turn, each time as
a new network. Cells are the rate per second, then p50 / p99 in ms.

| System | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Cirrane, 1,400/s offered | 1,094; 246 failed | 878; 5,282 failed | 1,381; 2,905 / 7,085; 32 failed |
| Cirrane, 1,800/s offered | 1,413; 616 failed | 1,790; 1,291 / 1,944 | 1,682; 2,685 / 8,489; 112 failed |
| BFT-SMaRt | 1,684; 1,105 / 2,089 | 1,953; 998 / 1,916 | 1,767; 1,113 / 1,724 |
| Cirrane, 3,400/s offered in sets of 100 | 2,944; 4,289 failed | 3,542; 727 / 1,038 | 3,550; 1,098 / 1,851 |
| libhotstuff | 11,591; 1,402 / 1,720 | 10,910; 1,446 / 2,246 | 9,997; 1,584 / 2,154 |

Other work shared some of the cores during run 1 and Cirrane's part of run 2. Two earlier runs were discarded for
heavier interference: Cirrane decided 805 and 1,044/s, and BFT-SMaRt 978 and 1,718/s. Cirrane did better in the later,
faster step, so it was probably still warming up. No higher rate was offered, so the steps without a failure are lower
bounds.

### Settings

| System | Settings | Load |
| --- | --- | --- |
| Cirrane `af3457b` | The shared-core options of performance-0.1.0.md; 300 ms blocks, pipeline depth 2, 5 s view timeout; not tuned further | Open loop, unanimous, 10 s timeout; 42 s of warm-up, then the steps above for 15, 15 and 12 s |
| bft-smart/library `681cec8c` | JDK 25, serial collector, a trained AOT cache, P-256 by Corretto with one shared key pair; batches of 1,024 with a 200 ms batch timeout; no disk; an empty service | 4 clients with 512 pending signed requests of 256 B each; 70 s of warm-up, 25 s measured |
| hot-stuff/libhotstuff `34aa507` | Release build, a fixed leader, blocks of 3,200, one worker per pool; no disk | 4 clients with 4,000 pending requests of 256 B each; 6 s of warm-up, 12 s measured |

The peers' replicas ran at nice 10, so that their clients got the CPU. libhotstuff was patched to listen on loopback,
and to dial each pair from one side, because simultaneous dials failed an assertion. BFT-SMaRt's retry of replies to a
disconnected client was removed, because it starts a thread per reply.

### Tuning

Single runs on 6 vCPUs. BFT-SMaRt had 22 replicas, for about the same CPU per replica.

| BFT-SMaRt: clients x pending, batch limit | Rate |
| --- | --- |
| 4 x 512, 1,024 with a batch timeout (chosen) | 2,040 |
| 4 x 1,024, 2,048 with a batch timeout | 1,951 |
| 4 x 512, 4,096; the same with two reply threads and two processors | 1,667; 1,917 |
| 4 x 1,024, 4,096 | 1,722 |
| 16 x 128, 4,096 | 1,372 |

With 64 replicas, libhotstuff reached 3,178/s with blocks of 400, and 3,972 and 5,253/s with 1,600. On the disturbed 16
vCPUs it reached 4,400/s with 1,600 and 9,883/s with 3,200, so larger blocks may be faster still. A client with 10,000
pending requests got no answer.
