# Comparison with BFT-SMaRt and libhotstuff

## Problem

The target was twice the peak rate of BFT-SMaRt with 64 replicas on the same cores. **It is not met:** the ratio is 0.84
to 0.95. With 100 proposals per signature, Cirrane reached 0.25 to 0.36 of libhotstuff's rate.

The guess was that BFT-SMaRt's all-to-all votes would limit it. With batches of 1,024 they do not. Both systems then
check one signature per request on every replica. At about 70 us for Ed25519 on a saturated machine, 16 vCPUs and 64
nodes allow at most 3,600/s with no other work, which is only just twice BFT-SMaRt's rate.

## Results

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

## Settings

| System | Settings | Load |
| --- | --- | --- |
| Cirrane `af3457b` | The shared-core options of performance-0.1.0.md; 300 ms blocks, pipeline depth 2, 5 s view timeout; not tuned further | Open loop, unanimous, 10 s timeout; 42 s of warm-up, then the steps above for 15, 15 and 12 s |
| bft-smart/library `681cec8c` | JDK 25, serial collector, a trained AOT cache, P-256 by Corretto with one shared key pair; batches of 1,024 with a 200 ms batch timeout; no disk; an empty service | 4 clients with 512 pending signed requests of 256 B each; 70 s of warm-up, 25 s measured |
| hot-stuff/libhotstuff `34aa507` | Release build, a fixed leader, blocks of 3,200, one worker per pool; no disk | 4 clients with 4,000 pending requests of 256 B each; 6 s of warm-up, 12 s measured |

The peers' replicas ran at nice 10, so that their clients got the CPU. libhotstuff was patched to listen on loopback,
and to dial each pair from one side, because simultaneous dials failed an assertion. BFT-SMaRt's retry of replies to a
disconnected client was removed, because it starts a thread per reply.

## Tuning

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
