# Verifying the Ed25519 signatures of known keys

## Problem

Every node verifies every member signature. The library takes 40 to 50 us for one, which is 12 to 15% of a core at 3,000
proposals/s and the whole core at about 22,000. Ballot sets add up to one signature per node and block. The signers are a few
hundred known keys, so tables of their multiples pay.

Batch verification with random coefficients was not built. It accepts a different set of signatures than the cofactorless
equation, so two nodes could disagree about a block. To accept the same set it would have to decompress each R (265 multiplications) and
check its order (over 1,000), which costs more than the whole comb.

## Design

A signed comb of 16 columns: each column adds one entry of the base point's table (16 teeth, 4 MB) and two of the key's (two
blocks of 8 teeth, 30 KB). A signature costs 48 additions and 15 doublings, 440 field multiplications. Each lane of a vector
holds another signature. A list shares the inversion that encodes the results, and nothing else.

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

## Five limbs

At 600 nodes with independent votes a node checks 7,500 signatures a second, and each took 11.5 us there, not the benchmark's 7.6: the tables
are never in the cache, and two virtual CPUs share a core. Half of that was the field multiplication: ten limbs, 100 products, and 44 live vectors for 32
registers.

| Multiplication | Vector operations | Verdict |
| --- | --- | --- |
| Ten limbs of 25.5 bits in longs | 240, and spills | The first design: 77 ns per 8 lanes |
| Twelve limbs in doubles, with exact products | 144 fused operations on one pipe, and the carries | Not built |
| Six limbs in doubles, each product split by two fused operations | About 180 | Not built. With five limbs the low halves no longer sum exactly. |
| The processor's 52-bit multiplication | About 90 | The Vector API cannot express it |
| **Five limbs of 51 bits; each column once in longs and once in doubles** | About 160, no spills | Chosen: 44 ns |

The longs give a column exactly but modulo 2^64, and the doubles give it with an error below 2^63. Their difference modulo 2^64 is therefore that error,
and the carry is exact. No step depends on a rounding being exact, and `FieldElementTest` follows the error bound through each step. Limbs are centered on
zero, because with unsigned limbs the conversion to doubles, which AVX2 lacks and an addition to the bits replaces, lost too much.

Also changed, and not measured apart: tables hold halved coordinates, an addition before a doubling skips t, scalars are reduced in longs in place of
`BigInteger`, and the entries of all lanes are prefetched in one loop.

Thread CPU time in microseconds per signature, with 1,000 keys, the node's JIT options and the cache flushed before each round. Three alternating runs on
one pinned virtual CPU of a loaded AMD EPYC machine:

| Lists of | AVX-512, before | After | AVX2, before | After |
| --- | --- | --- | --- | --- |
| 300 | 13.3, 13.8, 17.5 | 7.0, 9.3, 9.4 | 33, 41, 56 | 17, 18, 29 |
| 8 | 17.7, 18.8, 19.1 | 9.1, 9.5, 11.6 | 30, 45, 73 | 20, 22, 35 |
| 2 | 51, 53, 63 | 25, 26, 29 | 62, 93, 161 | 41, 45, 76 |

Allocation fell from 2,290 to 230 bytes per signature. On 600 nodes under independent votes, the median node's signature worker fell from 136 to 85 ms per second (one run
each, with other changes between them). The new arithmetic agreed with the library on Wycheproof, on the edge cases, and on 10 million signatures each with AVX-512 and AVX2, half of them mutated.

The roofline of this design is about 4 us: 440 multiplications at the 28 ns that their operations need, 0.5 us for SHA-512 and the scalars, and 140 cache
lines from memory. What is left is 11% for moving entries into lanes, 11% for the cache misses, and sums that pass through memory. Aligning the limbs
to cache lines, and C2's scheduling options, changed nothing beyond the noise. A separate squaring would save 5% (estimate) for 100 more lines. Tables twice as large
would save 13% of the multiplications, and add to the cache misses and to the resident memory.

## Loading the Vector API

The module is still incubating. With `--add-modules jdk.incubator.vector`, every command that shares the node's startup cache
prints a warning, and the cache supplies fewer classes (2,256 against 2,496 for `--version`). The node instead loads the module
through `jdk.internal.module.Modules`. If a later JDK removes that method, the node logs a warning and keeps the library.

Until C2 has compiled it, vector code allocates an object per operation and is far slower than the library. A low-priority thread
therefore repeats a trial of both, and switches after three wins in a row, which took 3 to 4 s on an idle core.

The trial first gave up after 300 rounds, about a minute. Nodes that restarted into a load had not compiled the arithmetic by then, and
kept the library for good. It now backs off for 20 minutes. It also compiles the hashes and lookups before it switches
([cold-start.md](cold-start.md)), and an inversion is shared among 1,024 signatures instead of 64.
