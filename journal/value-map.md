# The map of values

## Problem

An inclusion proof shows no absence, so one faulty node could answer `value` with a replaced version, and two could confirm a false
list. Rules version 4 puts the root of an ordered, authenticated map into each header. [The reference](../docs/reference/value-proofs.md)
has the format.

Every node pays for it on every decision. The budget is 8 us per proposal at 3,000/s, with hashing, garbage collection, store writes and
compaction. Members choose the keys, there may be 200 million of them, blocks execute speculatively, and a start must not read all keys.
[The state log](state-commitment.md) had rejected a Merkle tree on an estimate, because it assumed that each block writes its pages.
That estimate was right: see "write-through" below.

## Method

`bin/value-map-benchmark DIR STRUCTURE KEYS SEED 500000 1000000`, pinned to one core of a shared Xeon virtual machine with SHA extensions.
It has a node's JVM options, RocksDB settings and write buffer, 250 writes per block, two unfinalized blocks, and the reference workload's values
(about 250 bytes on average). It checks each key's version. A figure is the CPU time of the whole process per write, until compactions have ended, for the
million writes after the first 500,000. It includes 0.1 us for the generator. The variants ran alternately, with three seeds. The machine was busy, and
runs of one variant differ by up to 60%.

| Keys | Meaning |
| --- | --- |
| `zipf` | 100,000 keys, Zipf(1.0), the busy ones scattered over the key order |
| `numbered` | A new key each time: the next number of one of 600 members, who are Zipf(1.0) |
| `random` | A new, uniformly random key each time |

## Two structures

| us per write | `zipf` | `numbered` | `random` |
| --- | --- | --- | --- |
| No tree: hash each value and store it in a row | 2.3, 2.2, 2.2 | 4.6, 4.8, 3.8 | 4.3, 4.6, 4.2 |
| Merkle AVL tree, a row per node | 8.4, 8.6, 8.4 | 13.3, 15.2, 13.7 | 114, 103, 106 |
| B+ tree, first version | 6.5, 6.6, 6.9 | 13.4, 12.5, 13.6 | 48 (one run) |
| **B+ tree, final** | 9.4, 5.9, 5.7 | 6.8, 7.1, 8.1 | 43, 36, 37 |
| The same without write-back ("write-through") | 15.1, 15.7, 15.3 | 17.8, 15.7, 14.7 | |

Builds shared the benchmark's core during some of these runs. Three later runs of the final version on `zipf`, without builds, gave 5.0, 5.5 and 5.0.

The AVL tree is `AvlValueTree` in `cb18a612`, and a later commit removes it. It had the same leaves, log and memory limit, and the advantage of no
recovery, no reads for proofs and no unfinalized blocks. It lacks the packs below, so compare it with the B+ tree's first version: they are equal on `numbered`,
and it loses elsewhere. A path of 20 nodes is up to 20 rows, and rotations move nodes between any pages that one would group them in. It wrote 8.5 rows per random
key, against 1.2. Its proofs would be shorter, about 27 hashes at 200 million keys against 36.

Not built:

| Option | Why not |
| --- | --- |
| A Patricia trie on the key's bytes | Chosen keys give a depth of 2,500, and proofs of 80 KB |
| A sparse Merkle tree on the key's hash | No lists by prefix, and every workload becomes `random` |
| A treap or a prolly tree | The shape follows from hashes that a member can grind |
| A B+ tree with one hash per page | 27 slots are 14 blocks of SHA-256 per changed page against 6, and a proof is 4 times as large |
| Sorted runs that merge, each a Merkle tree | The only one that writes random keys sequentially. But an absence needs two paths in each of 10 or more runs, the version of a key needs 250 MB of Bloom filters or a read per run, and the merge schedule would be part of the rules. |

## The hashed format

- **Three children per node.** A tag and three hashes fit two blocks of SHA-256, as two hashes need. That is 1.26 blocks per doubling of the keys, against 2 for a
  binary tree, 1.5 for four children and 1.29 for five. It costs a quarter more hashes in a proof.
- **27 slots per page.** A page is about 900 bytes, and splitting it in halves bounds the depth by the number of keys.
- **No separator is hashed.** A separator is exactly the least key of its page, so a receiver derives it from the leaves. Shortest separators would be smaller, but depend on when a page was split.
- **The verifier knows no pages.** It sees a tree of tagged nodes, so a later rules version can change the splitting without new verifiers.
- **The shape depends on history,** namely on the block that adds each key. So a transfer must carry it, and the chunk's own proof does.
- **The latest version is in the leaf, and the earlier ones are in a Merkle list.** The usual leaf is one hash. Each period holds its end, so one path proves the version in force.

A scheduled write rewrites and hashes the key's list: 170 us at 400 versions without the store, and a row of 26 KB. That sets the limit of 400, which holds a year of daily
values or four days of quarter hours. A stack of hash links would make the write constant and the proof linear (8 KB at 96 versions). Jump pointers would fix that, at 20 steps of 130 bytes. A leaf per version
needs deletion from the tree.

## What each change gained

| Change, each on top of the one before | `zipf` | `numbered` | Bytes and rows per `numbered` write |
| --- | --- | --- | --- |
| First version, with write-back | 6.5, 6.6, 6.9 | 13.4, 12.5, 13.6 | 702; 1.22 |
| Pages share their keys' prefix, and search 7-byte heads; the editor remembers its last key | 7.2, 6.4, 6.4 | 11.5, 13.2, 14.8 | 615; 1.22 |
| Variable-length numbers, shared prefixes in logs, no stored hash of the value | 7.6, 6.2, 5.9 | 10.9, 11.3, 9.7 | 493; 1.22 |
| First records in packs | 9.4, 5.9, 5.7 | 6.8, 7.1, 8.1 | 468; 0.28 |
| Not kept: reuse the last page for the next key of a block | | 7.9, 6.7, 6.8, against 7.4, 6.8, 7.1 | |

- **Write-back** is the largest gain, a factor of 2 to 2.6. A block writes one log row, and a page is written when the oldest log that it needs is dropped. That spreads the writes
  evenly, where a checkpoint of all pages would stall every node in the same block. Splits are written at once, so a replay only sets leaves, and is idempotent.
- **There is no cache of clean pages.** A page is in memory exactly while it or a descendant needs a log, so a version of the tree is one pointer, and any thread can read it. A busy page is read again once per 131,072 leaves.
- **Searching was a wrong guess.** The profile gave it a fifth of the writer's time, and neither change to it is measurable. We suppose that this time is cache misses, which the next access then pays.
- **Packs** turn a row per new key into a row per 4 KB, with ascending keys that compaction need not merge again. The price is one obsolete record for each key that is written twice, so such a
  ledger's values take up to twice the space, and a pruned node keeps that first value. A transfer drops them.

## Roofline

A node hash takes 140 ns. A `zipf` write needs about 4.5 of them for its leaf and its share of the paths, so the floor with this store is 2.2 + 0.6 = 2.8 us, and we are at twice that. The rest is spread evenly: descending the
tree, copying pages so that blocks can branch, and collecting the copies. Changing finalized pages in place would save perhaps 1.5 us, and would need locks between provers and the writer.

`random` misses the budget by a factor of 4 at 1.5 million keys, and of 12 at 20 million. Any single ordered tree must read the neighbors of a new key, and write them back: once the pages exceed memory, at about 250,000 keys, that is one or two reads and
page writes per key. RocksDB's `get` alone is 39% of the writer's time, about 12 us per write. At 3,000/s, 37 us is 11% of a core, and 95 us is 29%. A member can choose such keys, within its quota, but they must pass. A cheaper
store for pages, such as one file with fixed slots, would help, and would not change the format.

## At 20 million keys

One run each, with the files in the operating system's cache. The process holds only the map, RocksDB and a heap of at least 320 MB, which is 423 MB before the first write.

| | `numbered` | `random` |
| --- | --- | --- |
| us per write: to 2, 10 and 20 million | 8.2, 9.6, 9.5 | 34, 66, 95 |
| Peak resident memory | 478 MB | 654 MB |
| Disk | 6.0 GB | 6.4 GB |
| A start, with its replay | 0.3 s | 0.2 s |
| A value's proof with its JSON: median; p99 | 0.09; 0.29 ms | 0.06; 0.35 ms |
| The largest of 80,000 proofs with a head of 600 nodes, without the value: a value; an absence | 4.1; 4.9 KB | 4.1; 5.2 KB |

Nothing in memory grows with the keys but the depth; 200 million were not run. By computation, an absence between two full paths at that size has 82 hashes, which is 5.5 KB of JSON. With two neighbors of 256-byte keys it can pass 8 KB.

## Another attempt at random keys

The same method, with builds or three nodes beside the benchmark. Each variant is one change to the final version. A cell is us per write for the million writes after the first 500,000, and for the 2.5 million after those.

| Variant | To 1.5 million | To 4 million | Remark |
| --- | --- | --- | --- |
| Unchanged | 41, 41, 38, 40, 36, 34, 37 | 56 | Six of these runs were meant to be variants, whose class was behind the original on the class path. They show the noise. |
| RocksDB blob files for rows from 512 bytes | 33, 37 | 62 | A third more disk |
| Unpartitioned indexes and filters | 32 | | Their memory would grow with the keys |
| Both | 31 | 53 | |
| Universal compaction | 34 | | |
| Compaction at 4 files of level 0, instead of 8 | 36 | | |
| Memory-mapped reads | 35 | | 1,060 MiB resident |
| Pages in one file of 2 KiB slots, by `pread` and `pwrite` | 24, 23, 20 | 29 | A throwaway prototype without syncs, snapshots or recovery, so a lower bound |
| No limit on the pages in memory, so none is read | 19 | | 662 MiB, and growing |

None was kept. The settings are within, or barely outside, the noise; we had expected blob files to remove most of the compaction. The last row shows that no store of pages brings this tree to 8 us: with
every page in memory, a random key takes 11.7 us in the writer and 19 in all. The slot file would halve the cost at 4 million keys, and grows more slowly. But pages would leave the atomic write of a block, and a view
or a checkpoint would need old versions of slots. It would have to become a cache, checked by the parent's hash, over rows per leaf. That was not built.

Beside those runs, `zipf` took 7.1, 5.7 and 6.0 us, and `numbered` 8.4, 8.7 and 8.6, which is above the budget too.

## On a whole node

`ValueNodeBenchmark`, on three running nodes of four, which shared three cores with other work. The load was 6 to 13 atomic proposals of 1,000 keys a second, with values of up to 8 bytes. So the figures lack the memory of
3,000 proposals a second and of 600 peers. A read is one HTTP request without a barrier; half are absences, and each was verified.

| Keys | Peak resident memory, MiB | p99, ms | Largest response without the value, bytes |
| --- | --- | --- | --- |
| `numbered`: 0.2, 5 and 20 million | 389, 610, 621 | 9.3, 6.6, 6.1 | 3,704; 4,546; 4,688 |
| `random`: 1, 2, 3 and 4 million | 634, 687, 713, 730 | 7.3, 5.7, 6.3, 4.0 | 4,131; 4,263; 4,471; 4,411 |

## Random keys beyond 20 million

**Building the tree.** Random order takes half an hour per copy. `clustered` draws the same keys with one first byte per 75,000 writes, so its pages fit in memory: 19.2 million took 9.5 us each.
Every figure below is of uniformly random writes on top of such a tree.

### The map by itself

An otherwise idle AMD EPYC virtual machine ran 13 benchmarks at once, each on its own core, with a heap of 320 MB. Six rounds, in us per write:

| Keys | Rounds | Median |
| --- | --- | --- |
| `zipf` | 7.5, 10.5, 5.9, 5.7, 5.9, 5.8 | 5.9 |
| `numbered`, to 1.5 million | 12.0, 10.0, 8.9, 10.3, 8.5, 8.5 | 9.4 |
| `random`, to 1.5 million | 48, 47, 36, 41, 39, 42 | 42 |
| `random`, 19.2 to 22.5 million | 124, 120, 112, 105, 117, 128 | 118 |

So only `zipf` meets the budget, and one of its rounds did not. Each variant of the store ran beside the last row, for 500,000 writes per round:

| Variant | Range | Median |
| --- | --- | --- |
| Unchanged, a second copy | 107 to 131 | 116 |
| Unpartitioned indexes and filters, outside the cache | 97 to 119 | 106 |
| 90% of the cache for indexes and filters | 101 to 131 | 112 |
| Blocks of 16 KB | 106 to 134 | 112 |
| Universal compaction | 97 to 127 | 115 |
| Levels that grow by 4 | 106 to 132 | 120 |
| A block cache of 64 MB | 110 to 144 | 122 |
| Compaction at 16 files of level 0 | 120 to 142 | 126 |
| Blob files | 126 to 154 | 130 |

None was kept. We had expected compaction to dominate at this size, or misses of the cache, but the writer takes about 70% of the time with any of them. The first variant gains a tenth, and its memory grows with the keys.

**Profile**, without RocksDB's threads. `get` is 49%, of which `pread` is 8, the filters 12, and the indexes 6. Node hashes are 6%, the collector 6%, and the flush 4%.
For `numbered`, searching pages is 22%, hashing their nodes 12%, and the flush 7%.

**Roofline.** At 19 slots per page, 20 million keys have 1.1 million leaf pages, 57,000 above them and 3,000 above those. Memory holds about 10,000.

| Per random insert | Count | Least cost |
| --- | --- | --- |
| Pages read: the two lowest levels, and sometimes the third | About 2.2, by computation | 3 to 4 us, at one `pread` each |
| Node hashes: 10 per page read, and 18 for the changed path | About 40, by computation | 5.6 us |
| Rows written, measured | 2.45, with 2,770 bytes | 3 to 4 us, at one `pwrite` each |

That is about 12 us with a store that costs nothing else, so no store brings this tree to 8 us. We are at ten times the roofline. The file of slots above remains the way to approach it.

### On a whole node

Three running nodes of four shared three cores with the client, and at times with builds. They grew to about 22.5 million keys with values of up to 8 bytes. MB are 10^6 bytes, and a cell lists the three nodes or the rounds of 2,000 reads.

| Load | Heap options | Peak resident MB | p99 of a read, ms |
| --- | --- | --- | --- |
| `clustered`, to 19.4 million | 320 MB, marking from 80% | 690 on the first node | 2.6 to 8.5 |
| Then `random`, 2,000 to 4,000 keys a second | The same | 840, 853, 793 | 12.8 |
| `random` after a restart, side by side | The same; marking from 60%; that with 4 mixed collections | 797; 682; 660 | 11.5, 9.1, 7.2 |
| `random`, about 3,700 keys a second | [400 MB, marking from 58%](collector.md), 4 mixed collections | 731 | 11.1, 8.0, 5.9 |
| None, after a start | The same | 675, 672, 676 | |
| `random` at 1,000 to 2,200 keys a second, and `bench` at 1,000/s | The same | 766, 788, 767 | 28.5, 19.3, 22.9, 17.7 |
| The same at 1,500/s, with the reader at a nice value of -10 | The same | No higher | 9.3, 9.6 |

The largest response had 4,969 bytes without its value. The cores were saturated in the last two rows, and a read's time includes its client's wait for them.

Only 65 MB of the heap are live, but a random key's pages stay in memory for seconds, and are all promoted. With a threshold of 80% of 320 MB, marking started only after the heap had grown, and each
growth raised the threshold, up to 479 MB. An earlier threshold removed that. A fixed `MALLOC_MMAP_THRESHOLD_` of 256 KB and an initial heap of 368 MB each left the peak unchanged: 734 and 742 MB, against 731.

## Tests

PIT, run once on both packages, left 115 of 1,261 mutants. They showed that no test bounded the logs, pinned which versions a leaf drops, or inserted a least key after a transfer. `ReferenceRootTest`
now computes each root from the reference page alone. The verifier's perfect score in that run was false: a static list of cases grew with each repetition, and failed every mutant. A second run on the
verifier left 60 of 349, nearly all in limits and in the refusal of unneeded leaves and values. Most of those got a case; PIT was not run a third time.

## Open

- With random keys and other load together, a node exceeded 768 MB by up to 20 MB. Writing a page at once if one key changed it would spare its promotion, but `zipf` needs write-back for the same pages.
- Four atomic proposals of 1,000 random keys cost each node about 0.5 s. With two needed nodes and two clients on two cores, the leaders' blocks missed their timeouts and no block committed for 26 s. We suppose that
  this cost was the cause, and did not reproduce it.
- A transfer needs peers that hold a snapshot of one root for its whole duration, and starts again after an interruption. Skipping the subtrees that the receiver already has would fix both.

## The stored rows

None of this is hashed.

| Row prefix | Content |
| --- | --- |
| `0x30` | The root's hash and level, and the range of logs |
| `0x31` | A log: the leaves that one recent block wrote |
| `0x32` | A page, by level and least key. It may lack the changes in the logs. |
| `0x33` | The versions and latest value of a key that was written more than once |
| `0x34` | The value of an earlier version |
| `0x35` | A pack: the first records of several keys. One that is replaced stays. |

The logs cover at most 1,024 blocks and 131,072 leaves, and a start replays them. A transfer sends the keys in order, in chunks of up to 1 MiB and one more key or value. Each chunk has a path to the root and
repeats the last key of the chunk before, so the receiver verifies it on arrival and can ask another peer for it.
