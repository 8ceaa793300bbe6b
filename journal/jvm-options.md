# The node's collector and compiler options

## Problem

On 126 one-core nodes at 3,000/s, young collections took 16 ms twice a second, and full ones 130 to 300 ms. The budget is 15 ms of
collection per second, and no pause over 15 ms. The compiler options had been chosen on a loaded machine, for their compile time.

## Method

Machines differ by a factor of two, so the variants ran side by side: every fifth node of one network had the same options, and all
executed the same blocks. CPU time is the mean over 25 nodes in ms per second, from `/proc`, under independent votes. Pauses are from
the collector's log. Each table is one run.

## Options

Before batches were packed:

| Options | Process | Compilers | Collector | Pause p50 / max, ms | Resident MB |
| --- | --- | --- | --- | --- | --- |
| `a46afe3`'s, without uncommon traps | 586 | 78 | 42 | 16 / 244 | 386 |
| **The JDK's trap limits** | **527** | 57 | 41 | 16 / 255 | 388 |
| Trap limits of 1 | 551 | 69 | 42 | 16 / 288 | 390 |
| A young generation of 192 MB | 556 | 70 | 20 | 38 / 85 | 478 |
| G1 with a pause goal of 15 ms | 592 | 89 | 30 | 22 / 69 | 519 |

A trap limit of 0 was meant to keep a node's first turn as leader from discarding compiled code. It also turns off the intrinsic for
bounds checks, so `Preconditions.checkIndex` was the top method of the profile. It is removed. On 600 machines it did not speed up a first turn as
leader either ([cold-start.md](cold-start.md)).

After they were packed, with the JDK's trap limits:

| Options | Process | Compilers | Collector | Pause p50 / max, ms | Resident MB | The same under delayed answers |
| --- | --- | --- | --- | --- | --- | --- |
| **Serial** | **553** | 58 | 33 | 14 / 256 | 414 | 561 |
| Serial, 32 MB young, tenuring at age 1, no early full collection | 569 | 52 | 57 | 16 / 62 | 630 | 1,312 |
| Generational Shenandoah, 512 MB | 709 | 133 | 64 | under 1 / 2 | 783 | 861 |
| Shenandoah, 400 MB | 701 | 124 | 67 | under 1 / under 1 | 660 | 730 |
| G1, 400 MB, tenuring at age 2 | 582 | 71 | 43 | 15 / 67 | 445 | 627 |

## Choice

The serial collector stayed, until [G1 replaced it](collector.md). Shenandoah meets the pause budget, but costs a quarter more CPU time and twice the compile time, and the
network in that run had twice the usual p99. G1 is the runner-up: it has no full pauses for 5% more CPU time, but stayed small only
with a heap limit that the queues' limits exceed. It has not run on all nodes of a network.

The age tables of a real node are flat from age 5 on, so objects are tenured there. That change, and the full collection after 112 MB
of growth instead of at 1.5 times the live set, were not measured by themselves.

Shenandoah in half of the load generators did not change their scheduling delay.
