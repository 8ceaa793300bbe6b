# Block storage

## Problem

A node stores 200 million entries a year and commits up to 10,000 a second on the thread that also runs consensus. The
disk budget is 300 B per decision beyond its proposal at the peak and 1 KB at the mean rate, and the memory budget is
256 MB for the whole process. All figures are from `StorageBenchmark` with 600 nodes, on a shared 32-core virtual machine
at a load average of 20 to 150. CPU times are steadier than wall times there.

## RocksDB alone against segments

`StorageBenchmark compare` copies the block records of a ledger of 2 million entries into each store, and syncs every 6
blocks. RocksDB has its write-ahead log, 8 MB memtables and a database of its own. CPU includes reading the source.
The index and the state are in RocksDB in every design, so they are left out. Three runs each:

| Blocks in | CPU per decision, us | Written per decision | Append p99 / max, ms | Random read p50, ms |
| --- | --- | --- | --- | --- |
| Segments (chosen) | 1.26, 1.18, 1.22 | 545 B | 0.82 / 7 to 16 | 0.05 |
| RocksDB | 2.34, 2.42, 2.60 | 1,089 B | 0.65 to 1.0 / 2 to 3 | 0.04 to 0.06 |
| RocksDB with blob files | 2.82, 3.05, 2.79 | 1,089 B | 0.69 to 0.91 / 2 to 3 | 0.16 to 0.17 |

The guess was that compaction would multiply RocksDB's writes. It does not: ascending keys let it move files without
rewriting them, so it writes twice, once to its log. It stores the same bytes and has the better worst append. The
speed difference is 1.2 us of about 100 per decision, so speed did not decide.

Segments won on the rest. They halve the writes, which matters when 64 nodes share a disk. A file holds its own offsets,
so backup, archive, repair and pruning are each a copy, a rename or a deletion, and `audit` and `backup` read a running
node without RocksDB. And a corrupt RocksDB loses nothing, because it holds only derived data.

## Two stores, one crash

RocksDB can flush at any moment, and cannot be rolled back, so it must never hold rows of a block that is not synced.
The rows therefore wait in a buffer, and a background thread syncs the segment before it writes them. This also takes
JNI writes and write stalls off the replica thread, and merges repeated writes of a busy key.

| Version, 600,000 decisions, two alternating runs | Commit, us | Flush, us | RocksDB threads, us | Written |
| --- | --- | --- | --- | --- |
| Skip-list buffers, write-ahead log, leveled compaction | 9.1, 9.3 | 5.7, 5.4 | 5.9, 5.6 | 1,795, 1,764 B |
| Packed sorted buffers, no log, tiered index | 6.7, 7.5 | 3.1, 3.5 | 4.7, 5.4 | 1,260, 1,245 B |

The three changes were measured together, but they fall into separate columns. A profile put more than half of the commit in the
skip list's insertion, so the packed buffer was expected to save 4 us. It saved 2: the cost is cache misses on the rows,
which remain. Dropping the log gives the 500 B and part of the flush, and costs a replay of up to one memtable after a
crash, 1.5 to 3.3 s. Tiering shows no clear gain at this size, and was not compared with levels at 20 million entries,
where it averaged 5 to 7.5 us and 1,400 to 1,500 B.

## What is derived

- An entry stores only its content, 135 B. Its index, epoch, time and previous hash follow from the block.
- Merkle nodes below 32 entries are recomputed, which leaves one row per 16 decisions. Caching the recomputed nodes
  matters: without it, 80% of the time to bundle old receipts went into the head's right edge, again for each proof.
- Listings have no row per entry. A row says that a chunk of 16,384 entries holds a key, member, type or outcome, and
  6-byte tags select the entries. A pointer from each decision to its key's previous one would have needed no row, but no
  hash covers it, so a peer could poison it during a repair. It was not built.

## Heads

At 6.3 decisions/s there are 1.55 blocks per decision, and the unanimous pattern cost 1,042 B, just over the budget.
Writing fewer heads is unsafe: after a crash of all nodes, none would hold a head for its newest blocks. So every head is
written, and sealed files are compacted to one head in 64, which gives 857 B. A five-node devnet once wrote 2.5 blocks per
decision, at which the budget would be missed, so the assumed 1.55 was checked against the real protocol. The simulator
gives 1.52 blocks and 824 B at 600 nodes in three regions. Four nodes on loopback gave 1.80 and 972 B on later code; the 2.5
was not reproduced. Compressing groups of records could remove the repeated hashes, but needs
a second file format, and was not built.

## Old receipts

A receipt decodes three or four blocks, in about 3 ms. Its p99 was 25 to 33 ms at either ledger size, warm or cold, which
pointed to young collections copying the 8 MB cache of decoded blocks. With 2 MB it is 18 to 24 ms.

The cache of eight batches' proofs held another eight decoded blocks. Caching only batches near the tip took the p99 at
20 million entries from 17.9 and 17.4 ms to 10.5 and 11.3 ms, in alternating runs, with the same median. Decoding only the
needed part of a block was therefore not built.

## Audit

The goal was 100,000 entries/s on 32 cores. An overloaded machine gave 51,000/s over 20.7 million entries. Decoding and signatures
run on pools, and the one thread that executes blocks took 13 to 19 us per entry, depending on the machine's load.

| Version, 2 million entries | Entries/s | Collection pauses | Executing thread in the store's append |
| --- | --- | --- | --- |
| Serial collector, state flushed by the executing thread | 54,000; 69,000 | 3.6 s | 16% |
| Serial collector, flush on its own thread, 256 MB block cache | 40,000 | 4.6 s | 4% |
| The same with the parallel collector (chosen) | 51,000; 56,000; 51,000 | 0.4 s | 5% |

The best run is of the first version, so the wall times show no gain: other load changed the time of the untouched
execution code by up to 80% between runs. The changes were kept for the last two columns.

The guess was that only ranges executing in parallel could reach the goal. They were not needed. On 32 idle cores:

| Version | Ledger | Entries/s |
| --- | --- | --- |
| The last one above | 3 million | 80,100; 76,800; 77,300 |
| A version cache for 2 million keys, huge pages, a young generation of at most 512 MB, 16 MB of blocks in flight | 3 million | 77,400; 82,300; 89,300 |
| The same, skipping the ballot transpose when a group of four positions repeats, with the node's other execution changes | 8 million | 124,300; 139,800; 134,500 |

The first two rows alternated on one machine. The last ran later on another of the same type, and its longer ledger hides
more of the warm-up, so its gain is not that of the code alone. In profiles of the executing thread, version reads were 10%
and the transpose 6%. Huge pages alone were a loss (33,000/s against 44,000/s on 4 cores): with an unbounded young
generation, the executing thread spent 51% of its time clearing new pages.

## Memory and CPU in a node

Storage is about 11% of a follower's CPU, with no part above 4%. Native memory is 60 MB. The largest single part at
20 million entries is the API's lookup of each new proposal ID (3.5% on a node that takes a quarter of the load), because the
index's filters no longer fit in the block cache. One run each, side by side, at 3,000/s on 20 million entries:

| Version | Commit, flush, RocksDB threads, us | Written | Peak RSS | Commit p99 |
| --- | --- | --- | --- | --- |
| Memtables of 8 MB, block cache of 16 MB | 5.5, 5.0, 5.4 | 1,271 B | 244 MB | 8.9 ms |
| The same with compactions at the lowest CPU priority (chosen) | 5.7, 5.1, 5.1 | 1,291 B | 245 MB | 9.4 ms |
| The same with 4 MB and 8 MB | 5.8, 4.2, 7.3 | 2,008 B | 247 MB | 9.0 ms |

Halving the buffers was expected to save 16 MB. The peak did not move, and writes rose by half, so they stay. The priority
shows nothing here either. It stays because a cluster profile showed all nodes compacting in the same 300 ms; its effect
there was not measured.

## Faults that kills did not find

200 kills after a random number of writes, and 81 kills of real nodes and commands, found nothing. Reading the code against
its promises, before those runs, found these. A test reproduced each of the first three before its fix.

| Fault | Fix |
| --- | --- |
| A node confirmed backfilled blocks to a pruning peer, but a start drops those that the index lacks | It confirms nothing during a backfill, and flushes the index before its first confirmation after one |
| `audit --follow` named only one of seven forks, and reported five as valid. Its shared client took a shorter branch for a stale node and another epoch for an invalid answer, and asked the wrong node for a longer one's blocks. | One verifier per node; blocks from the node that showed the head; closing heads are compared too |
| A wiped node with a retention period pruned nothing until it held the whole history | It prunes behind the backfill |
| A backup synced only at its end, and the next run checks only the last file, so a power loss could leave a hole | Each file is synced before the next starts |
| A sync that waited for a failing one reported success, and a start trusted pages that a failed sync had marked clean | The failure is final; a start rewrites the unindexed tail |
| `restore` took no lock against a starting node | It locks the data directory |

The backup's power loss and the failed sync were [checked later](backup-power-loss.md).

## Rows and retention under late ballots

`ReplayBenchmark` replays 600 nodes at the peak. Under `delayed`, RocksDB got 3.4 MB/s of state in 7,000 writes and 1,800 deletions
a second, the backlog's opening included, and 6,700 index rows, of which 2,400 were one per block and batch. Figures are us of CPU
per proposal, from single runs side by side on a machine at a load of 40 to 60.

| `delayed` | Commit | Flush | RocksDB's flush | Compaction | Collections |
| --- | --- | --- | --- | --- | --- |
| Before | 11.6 | 5.9 | 3.1 | 9.6 | 15.1 |
| Memtables of 24 MB, compaction at 4 files | 12.1 | 7.3 | 2.8 | 7.0 | 14.9 |
| Memtables of 16 MB, compaction at 6 files, decoded blocks kept for 200 ms in place of 1 s | 11.9 | 6.8 | 2.7 | 8.3 | 9.0 |
| Blob files for values above 400 B | 12.1 | 6.1 | 4.4 | 8.9 | 15.0 |
| No rows per block and batch, as a bound | 10.4 | 5.5 | 3.0 | 7.5 | 14.8 |
| Chosen: one row per crowded block, 200 ms, memtables of 10 to 14 MB, one frame buffer, unboxed postings | 9.8 | 6.4 | 3.0 | 6.9 | 6.5 |

Commits allocate 2.9 KB per proposal in place of 6, and 1.1 in place of 3 under `independent`. Larger memtables were expected to halve the
background work. They move it: a larger skip list makes each insertion dearer. Blob files gain nothing, because few ballot rows live to
a second compaction. A longer write buffer was not built: the rows of a batch live for 10 to 15 s, so only a buffer of a minute would
spare most of them, and a start after a crash would execute that minute again.

All nodes write the same rows, so all flushed in the same instant. Each process now draws its memtable size, and both flush
threads run at a nice value of 4. The library's own low priority, 19, would starve a flush on a busy core until it blocks
commits. The effect of these two on latency is not measured.

## Write buffers and the old generation

A write buffer is one array, which lives from its first block until RocksDB has taken it: 0.5 to 1 s. At three times the peak the
buffers filled the survivor space, and a node promoted 15 MB/s. Two sets of arrays now take turns. A read counts itself in, and an
array that a slow scan still reads is left to that scan. The replay with half of the young generation stands for twice the rate.

| Promoted in 90 s of `delayed` | Young generation of 64 MB | Of 32 MB |
| --- | --- | --- |
| New arrays | 110 MB | 1,007 MB |
| Reused, and replaced when four times too large | 156 MB (116 for new arrays in that run) | Not run |
| Reused, and replaced only above 8 MB (chosen) | 117 MB | 264 MB |

The first rule was worse than none: one short flush discarded an array, and each array that replaced it lived long enough to be promoted.

Reusing RocksDB's write batch was tried too, since its growth is 0.4% of the samples on one-core machines. The replay showed no
gain (5.9 us against 6.2 to 6.3), and it was dropped.

## The record's write

On one-core machines, encoding and writing a block's record took 7 of a commit's 18 ms per second on the replica thread, and a `write`
can wait for the file system's journal. A commit now queues the record, and the flush thread writes it at once. A read of that height, a
sync or a seal writes the queue first, so callers see no difference, and a kill loses what a power loss could lose before. Writing only at
each sync would save system calls, but keep the decoded blocks for 500 ms, which each young collection would copy.

The scrubber assumed that each block of the manifest has its file. It would have repaired queued blocks into a file that the appender
was about to create, so it now takes the manifest before its sync. No test had shown that.

On the cluster that `write` took 12 us per page, and seven times as long as the block log's write of the same bytes to reused files. A
virtual machine pays for the first use of each page of its memory, and the page cache took new ones at 2 to 3 MB/s. A node now evicts a segment
from the cache once it has started the third after it. In one run on new machines the flush thread took 27 to 31 ms per second at first, and 21 to 23 in
later steps with larger blocks; a second run on used machines took 18 to 21 from the start. No run compared it with and without the eviction.

## Fewer rows

A decision costs about two rows: its ID, 0.65 values and 0.3 to 0.4 postings. On the cluster the skip list takes 7 ms per second, other
copying in the flush 8, and writing table files 7, all at a lower priority than the replica. We tried to merge more writes in the buffer.
`ReplayBenchmark`, us of CPU per proposal, two runs side by side at a load of 30:

| Flush after | `independent`: commit | Flush | `delayed`: commit | Flush | Live heap under `delayed` |
| --- | --- | --- | --- | --- | --- |
| **0.5 s** | 7.1, 7.0 | 4.6, 4.5 | 13.3, 13.9 | 6.2, 6.1 | 87 MB |
| 1.5 s | 7.8, 7.5 | 3.5, 3.6 | 15.6, 16.1 | 5.1, 4.9 | 114 MB |
| 4 s | 9.1, 8.9 | 3.1, 3.1 | 20.9, 20.5 with most flushes | 0.8, 0.7 | 115 MB |

The work only moves to the replica thread, which merges each block into a longer sorted buffer. These were not built:

| Option | Why not |
| --- | --- |
| A buffer with a hash index, sorted at the flush | It would save about 2 us per proposal, but a state beyond the row hashes in memory scans the buffer in every block |
| Table files written from the buffer and ingested | About 3 us, but the Java binding cannot ingest into both tables atomically |
| Direct I/O for flushes and compactions | The replica's reads of new files would wait for the disk |

## Open

- On one-core machines at 600 nodes, storage is about 12% of a node's samples: commits 4.7%, of which the `write` call is 1.8%; the sweep and
  the reads of key versions 2.7%; the two flushes 4.6%; and compactions. Under `delayed`, most bytes are ballot rows that are deleted within 15 s.
  Keeping those in a log of their own, outside RocksDB, should save about 10 us per proposal.
- A receipt whose blocks have left memory decodes their bodies: 25 ms at the median and 110 ms at the 90th percentile under `delayed`,
  against 35 and 170 ms before. Reading single sets would need their offsets on the disk.
