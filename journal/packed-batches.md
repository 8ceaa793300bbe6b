# Packed batches

## Problem

Under `delayed`, clusters collapsed although their median node used half a core. Proposals stayed open for seconds, outlived the
caches, and were decoded again, and garbage collection took up to a quarter of the CPU. A cluster mixes many causes, so we first built
`ReplayBenchmark`: one follower of 600 nodes replays 90 s at 3,000 proposals and 20 blocks a second on real storage, with three blocks
pending and modelled signatures. Its chains were written once by the old code. Every header commits to the state, so each later build
that replays them has the same hashed rows in every block.

| Per proposal | `unanimous` | `independent` | `delayed` |
| --- | --- | --- | --- |
| Bytes of the block | 411 | 633 | 1,003 |
| Leaves | 0 | 4 | 58 |
| Batches that a block's sets name | 0 | 7 | 125 |

Under `delayed` the old code needed 0.7 core for this alone, before any signature or message. Its profile:

| Share | Cause |
| --- | --- |
| 21% | Tallies reloaded from RocksDB. Each pending block held its own copy of 125 tallies, so the 16 MiB cache held few batches. |
| 17% | Counting leaves: each one cloned its signer's vector, and created an array, a bit set and a reader |
| 13% | Hashing sets, with a writer and two digest objects per leaf |
| 5% | Proposals read from the block log, after 8 MiB of objects had lasted 4 s |
| Another 45% on top | Collections, which copied those caches |

## Result

Thread CPU time in microseconds per proposal: the median and range of three alternating runs, each on one core of an otherwise idle
AMD EPYC machine with the node's JVM options. The new figures include the changes to storage of the same day.

| | `unanimous`, old | New | `independent`, old | New | `delayed`, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| Decode | 1.2 | 1.2 | 1.8 | 1.6 | 6.4 | 4.2 |
| Hash the sets | 0 | 0.1 | 1.9 | 1.7 | 21.7 | 14.9 |
| Execute | 10.1 (10.1-11.6) | 6.8 (5.8-7.8) | 17.1 (15.9-18.1) | 9.6 (8.5-9.9) | 129 (112-141) | 27 (26-34) |
| Commit | 4.0 | 4.7 | 5.3 | 5.2 | 14.3 | 9.4 |
| Flush | 2.9 | 3.2 | 2.9 | 3.2 | 4.2 | 4.0 |
| RocksDB's threads | Not measured | 0.9 | Not measured | 1.5 | Not measured | 5.2 |
| Collections | 1.6 | 0.8 | 6.8 | 1.6 | 62 (55-67) | 4.5 (3.9-5.2) |
| Allocated, KB | 10.4 | 5.8 | 18.4 | 10.5 | 96 | 20 |

The budget for execution, commit and storage was 30 us. `independent` takes 20, and `delayed` misses it with 46.

The steps, measured on a machine with a load average of 20 to 100. Compare only within a row.

| Change | `execute` under `delayed`, us | Other effects |
| --- | --- | --- |
| Packed batches and sets, late index rows, a flat tally with overlays | 171 to 69 | Collections 108 to 22 us; 97 to 32 KB |
| The tally in place with prefetching; values as bytes | 69 to 40 | `unanimous` 15 to 11 us |
| Row hashes in memory | 50 to 38 | Commit 3 us more; `independent` 17.5 to 13.4 us, and commit 1.6 more; heap 6 to 19 MB more |

The first row's parts depend on one another and were not measured singly. The profile above gives their shares.

## Roofline

SHA-256 takes 48 ns per 64 bytes here. The formats fix how much is hashed, and RocksDB needs about 1.3 us per row.

| Per proposal | `unanimous` | `independent` | `delayed` |
| --- | --- | --- | --- |
| SHA-256 blocks | 29 | 52 | 235, of which 174 for the sets |
| Rows written or deleted | 2 | 2.1 | 4.5 |
| Floor with counting, us (estimate) | 5 | 6 | 19 |
| Measured, without collections | 17 | 23 | 65 |

The rest is spread thinly: no method outside SHA-256 and RocksDB has over 3%. The next large gain needs another format, in
which a leaf covers a run of batches and a block writes one ballot row. That removes three quarters of the hashing and half of the rows.

## The tally

| Option | Result |
| --- | --- |
| A copy per block and batch, with shared vectors | The old design |
| A copy of a flat table per block and batch | Not built: 125 tables of 24 KB are 3 MB per block |
| A flat table for the finalized state, and an overlay of new words per pending block | Built first, because forks need no undo. Tallies took 32 us per proposal: a leaf read its row from memory, looked into four overlays, and touched the row again at the commit. |
| **One table that pending blocks write in place, with a delta that an exclusive or undoes** | Chosen: 13 us. A leaf touches one row once. |

The 125 tables exceed the processor's second-level cache, and one row read cost 190 ns, a quarter of the execution. A first loop
over a set's leaves now reads all its rows, so the misses overlap: about 20 ns each.

Consensus reads the finalized state while the table is three blocks ahead. Undoing for that would triple the work, so such a read copies
one row and subtracts the later deltas. We guessed that these reads were rare, and scanned each delta. At 600 nodes under a backlog the
scans were a tenth of the leader's assembly, since it asks its block's parent about every leaf. Now a leaf that the table lacks needs no
subtraction, and the first other read links a delta's ballots by node.

The weights are the exception: a pending block copies them, 2.5 KB per batch. A leader reads them per position on the parent, and a
subtraction would cost more than the copy. A word of mostly yes adds its weight once and corrects the exceptions.

Tables and deltas are reused. They live for seconds, so new ones would all become garbage in the old generation.

## The proposals

One `BatchContents` per batch serves execution, policies and receipts. At the commit its proposals move into pages outside the heap,
and a reader decodes a short-lived copy with the known ID.

| Option | Why not |
| --- | --- |
| Larger caches of objects | Five objects per proposal, each copied by up to 15 collections |
| One array per batch on the heap | Cheap to copy, but 1.2 MB/s of garbage in the old generation, which only a pause of 200 ms frees |
| One ring outside the heap | Always resident in full. Pages take 12 MB at the peak with prompt votes. |
| A shared arena per batch | Closing one stops every thread briefly, 20 times a second |

An evicted batch is read by position. Once those reads have cost as much as the whole batch, one read loads it, so the caller need
not say how many it wants. The lazy list had one surprise: a test's invariant kept it beyond the batch's life, when the rows of a copied
version 1 batch are gone.

Under rules version 4, a read by position visits the header of every earlier part of the block, and each visit opened the segment file and
read its footer again. On 600 machines, these reads took up to 70% of execution when 150 nodes returned and 60,000 waiting proposals were decided.
`SegmentLog.readParts` now opens the file once for all visits. In three alternating runs of `bin/replay-benchmark --pause-heaviest-s 45`,
the reads took 155, 114 and 107 ms of 15 s, against 208, 187 and 159 ms. That benchmark does not reproduce the 70%.

Index rows were written for a batch that was open after 64 blocks. That is 3 s, so under `delayed` up to a third of the proposals got a row
and a tombstone. The limit is now 1,024 blocks, or 262,144 positions in newer open batches, which bounds the search in memory as before.
The price is that a start decodes the opening blocks of those batches, about 200 under `delayed` in place of 64. We did not time that.

## The sets

A set is three arrays, and `leaves()` is a view. It keeps the Merkle nodes from the second level on, so a proof needs four hashes.
The tree hashes from array to array. What remains is the JDK's 65 to 130 ns per leaf and 145 to 200 per node. `blst_sha256` through
a critical downcall was 5 to 70 ns faster in noisy runs, about 3 us per proposal under `delayed`. We left it, since every verifier would
load a native library to hash.

## Row hashes in memory

The sweep of the [state log](state-commitment.md) read about 280 rows per block through JNI, at 2.9 us each, and a key's first write
cost a read that found nothing. `SummaryIndex` keeps each row's key, hash and length in sorted pages. The sweep fills it, so a start
loads nothing, and beyond 24 MiB it covers a prefix of the keys. We first rejected it as a second copy of consensus state for 3% of a
node's CPU, and built it when RocksDB was the largest item left in execution. `ReferenceComparisonTest` runs leader and follower with
different limits, so a wrong entry shows as a wrong state hash.

## What still survives a collection

On five real nodes at 3,000/s, about 0.6 MB/s lives for more than two seconds, which matches the batches' summaries and terms. With the
default tenuring threshold each byte of it was copied 15 times, a third of each young pause. Moving IDs and tree nodes into the pages
would save a quarter of it, and was not built. Ballot rows still pass through RocksDB although most are deleted within 20 s, at about
10 us per proposal under `delayed`. Keeping them in memory would make a restart execute those 20 s again.

At 9,000/s under `delayed` a node promoted 15 MB/s. A heap dump showed write buffers and recent blocks, which outlive the four
collections that the survivor space then holds. The terms account for about 0.6 MB/s of it.

## On machines

In profiles of 126 and 600 nodes through pauses and overload, no sample read a proposal of an open batch from the store. Reloading
tallies was 1 to 2% of execution, probably for ballots that came over 2 s after their batch's last outcome.

Later, in an overload of 600 nodes, reloading was 20 to 25% of execution: late ballots caused reloads, which made the nodes later. A decided batch's table now stays until
the batch closes, which costs 4 MB at the peak and removed the code that unloaded it.

## A last pass over execution

The profile is flat, so each of these is 1 to 3% of the execution, and they were measured together: the outcomes of a batch are found in one loop over its weights, the
scopes of its categories are looked up once per batch and not per block, a column hash knows how many positions of its word are due, and a tree computes its root with the
hasher that built it. Thread CPU time per proposal in `ReplayBenchmark`, two side-by-side runs on a loaded machine, with equal state hashes:

| | Execute, before | After |
| --- | --- | --- |
| `independent` | 13.5, 13.8 us | 12.4, 12.8 us |
| `delayed` | 37.9, 40.0 us | 37.0, 38.8 us |

| Also considered | Result |
| --- | --- |
| The JDK's default inlining | Execution and commit 12% faster (12.7 and 5.8 us against 14.6 and 6.8). The compiler's time decides that ([jvm-options.md](jvm-options.md)). |
| G1 against the serial collector | Its barriers cost 6 to 9% of execution and commit. |
| Decoding a sparse leaf once, not twice | Not built. The first pass is dear for its cache misses, and the second is 2%. |
| A leader's build against a follower's execution | The builder is the follower's code, plus 4% of the build for encoding and hashing the body. Two thirds of a build were signature checks and the pools. Under `delayed` the builder is 9% of an emulated leader's profile. |

At 10,000 unanimous proposals a second, one real follower among 599 emulated ones used 0.75 core at 14 blocks a second (one run, on a loaded machine): signatures 0.09, execution 0.09,
storage 0.1, collector 0.04. No limit on a block's validity binds at that rate: a block of 75 ms holds 750 proposals and 300 KiB, of 4,096 and 2 MiB.

## An epoch boundary

With 600 nodes in the snapshot and 77,000 open proposals, the boundary and the new epoch's components took about 40 ms of a node's CPU, by ten samples of a profile. The longest gap between receipts
at the boundary was 470 ms on five local nodes, and 391 ms on 600 machines, of which 330 were the handoff to the new epoch's first leader. The longer gaps in those runs belonged to the overload
around it, so nothing was changed.
