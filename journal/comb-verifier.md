# Verifying the Ed25519 signatures of known keys

## Problem

Every node verifies every member signature. The library takes 40 to 50 us for one, which is 12 to 15% of a core at 3,000
proposals/s and the whole core at about 22,000. Ballot sets add up to one signature per node and block. The signers are a few
hundred known keys, so tables of their multiples pay.

Batch verification with random coefficients was not built. It accepts a different set of signatures than the cofactorless
equation, so two nodes could disagree about a block.

## Design

A signed comb of 16 columns: each column adds one entry of the base point's table (16 teeth, 4 MB) and two of the key's (two
blocks of 8 teeth, 30 KB). A signature costs 48 additions and 15 doublings, 456 field multiplications. Each lane of a vector
holds another signature. A list of up to 64 shares the inversion that encodes the results, and nothing else.

## Measurements

`KnownKeyBenchmark`: 600 keys, new signatures in every round, one pinned core of an otherwise idle AMD EPYC virtual machine.
Microseconds per signature, as the median of one JVM's rounds. The library took 36 to 57 us in the same JVMs.

| Variant | Default JIT options | The node's JIT options |
| --- | --- | --- |
| Scalar limbs, one list | 24 | 29 |
| Scalar limbs, singly | 33 to 36 | |
| Vector, AVX-512, all 48 addends of a lane loaded first | 26 | |
| The same on AVX2 | 34 | |
| **Vector, AVX-512, entries prefetched** | **7.6** | 15 |
| The same in lists of 4 | 19 | 20 |
| The same on AVX2 | 20 | 20 |

One field multiplication took about 45 ns in scalar code, 6 ns per lane with the Vector API, and 32 ns per lane with doubles in
loops left to the auto-vectorizer. A key's table takes 0.6 ms to build.

The verifier agreed with the library on Wycheproof, on the edge cases, and on 100.8 million signatures, half of them mutated: 78.4
million with AVX-512 and 22.4 million with AVX2.

On 64 nodes of one core each, at 3,000 unanimous proposals/s, the median node's CPU fell from 0.73 to 0.63 core (one run each, a few
other commits apart).

## What failed

- **Scalar code** gained a factor of 1.5 to 2, because Java has no 128-bit product and C2 spills the limbs. Keeping spills out of
  the floating-point registers (`-XX:-UseFPUForSpilling`) changed nothing.
- **The first vector version was no faster than the scalar one.** Lists of 4 cost almost as much per signature as lists of 8, which
  put 23 of the 26 us into the work per lane. It copied each of 48 entries into its lane of 48 addends: the cache misses on 22 MB of
  tables waited in turn behind the stores, and the addends (92 KB) did not fit the first-level cache. Reading all entries once in
  a tight loop, and then filling one addend just before its addition, gave 7.6 us. The two changes were not measured apart.
- **A single signature** would pay for a whole pass and an inversion, so it stays with the library. The pool therefore verifies the
  proposals of all senders as one list, and looks for the sender only after a rejection.

## Loading the Vector API

The module is still incubating. With `--add-modules jdk.incubator.vector`, every command that shares the node's startup cache
prints a warning, and the cache supplies fewer classes (2,256 against 2,496 for `--version`). The node instead loads the module
through `jdk.internal.module.Modules`. If a later JDK removes that method, the node logs a warning and keeps the library.

Until C2 has compiled it, vector code allocates an object per operation and is far slower than the library. A low-priority thread
therefore repeats a trial of both, and switches after three wins in a row, which took 3 to 4 s on an idle core.

The trial first gave up after 300 rounds, about a minute. Nodes that restarted into a load had not compiled the arithmetic by then, and
kept the library for good. It now backs off for 20 minutes. It also compiles the hashes and lookups before it switches
([cold-start.md](cold-start.md)), and an inversion is shared among 256 signatures instead of 64.
