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
written, and sealed files are compacted to one head in 64, which gives 857 B. A five-node devnet wrote 2.5 blocks per
decision, at which the budget would be missed. Compressing groups of records could remove the repeated hashes, but needs
a second file format, and was not built.

## Old receipts

A receipt decodes three or four blocks, in about 3 ms. Its p99 was 25 to 33 ms at either ledger size, warm or cold, which
pointed to young collections copying the 8 MB cache of decoded blocks. With 2 MB it is 18 to 24 ms. Decoding only the
needed part of a block would cut the allocation, and is the next step.

## Audit

The goal was 100,000 entries/s on 32 cores, and it is missed: 51,000/s over 20.7 million entries. Decoding and signatures
run on pools, and the one thread that executes blocks took 13 to 19 us per entry, depending on the machine's load.

| Version, 2 million entries | Entries/s | Collection pauses | Executing thread in the store's append |
| --- | --- | --- | --- |
| Serial collector, state flushed by the executing thread | 54,000; 69,000 | 3.6 s | 16% |
| Serial collector, flush on its own thread, 256 MB block cache | 40,000 | 4.6 s | 4% |
| The same with the parallel collector (chosen) | 51,000; 56,000; 51,000 | 0.4 s | 5% |

The best run is of the first version, so the wall times show no gain: other load changed the time of the untouched
execution code by up to 80% between runs. The changes were kept for the last two columns. The audit was never run on a
quiet machine. Going clearly faster needs ranges that execute in parallel, each from a stored state.
