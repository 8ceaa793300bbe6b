# A backlog of open proposals

[packed-batches.md](packed-batches.md) replaces the caches and the delay of 64 blocks that this entry describes.

## Problem

Three costs of version 1 grew with the backlog. A search by ID scanned every open proposal. Any ballot or outcome loaded
the batch's whole opening block, up to 2 MiB. An epoch boundary copied every open proposal into new blocks, ahead of new ones.

## Measurements

`BacklogBenchmark` on real storage, one run each. The figures are bytes, which do not depend on the machine's load.

| | 990,000 of 100 B, 0.1.0 | Now | 60,000 of 16 KiB, 0.1.0 | Now |
| --- | --- | --- | --- | --- |
| 256 withdrawals in random batches: allocated | 211 MB | 18 MB | 3,219 MB | 15 MB |
| Epoch change: blocks | 257 | 3 | 483 | 3 |
| Epoch change: block log | 259 MB | 1 KB | 989 MB | 1 KB |
| Live heap after it | 489 MB | 37 MB | 1,065 MB | 51 MB |
| Opening the backlog: allocated | 7.3 GB | 9.3 GB | 10.3 GB | 10.4 GB |
| Loading the state: allocated | 37 MB | 236 MB | 10 MB | 400 MB |

The last two rows are the price. The old heap is probably the write-back buffer, which the benchmark fills faster than a
cluster would. Each change has its own row or test:

| Change | What it alone removes |
| --- | --- |
| Terms: the ID, member, types and deadline of each position, apart from the values | Every block read for a ballot that decides nothing, and for checking a withdrawal |
| The index by ID | The scan; checking a withdrawal is one read |
| Reading one proposal from the block log | The block read per outcome: the first row for 16 KiB |
| Carry-over by reference | The second to fourth rows |

On six real nodes with 22% of the weight paused, five members opened a million 80% proposals (one run). The running nodes
then had 371 to 398 MB resident. A 67% proposal and a ban of the paused node passed, and the backlog was being decided
in the next epoch two seconds later. A million proposals of 16 KiB were not run.

## The index

| Option | Why not |
| --- | --- |
| A row per proposal from its opening | A write and a tombstone for each of 3,000 a second, nearly all decided within a second |
| A hash table in memory | 13 to 27 MB per million, and a salt against chosen IDs (estimates) |
| Rows for batches older than some seconds | After a stall all are due at once, so it needs a cursor and a budget |
| **Block h indexes the batch of block h - 64, if it is still open** | Chosen. It needs no state, and a block indexes at most one batch. |

The state hash does not cover these rows. A start creates any that are missing, which serves a checkpoint and the data of
0.1.0 alike. The keys are whole IDs: with 8 bytes, one member could make two of its proposals collide.

A wrong first version kept the terms of the 64 recent batches in the 8 MiB cache. From about 1,000 open proposals per
batch they no longer fit, and a search through an LRU cache in a fixed order misses every time. We saw that by arithmetic,
not in a run. The state now holds them.

## Reading one proposal

A record's checksum covers the whole block, so a part cannot be checked against it. The terms hold the ID, which covers the
proposal, and a CRC of the member signature. On any mismatch the whole block is read, which reports damage as before. A
node that has the block only as a checkpoint row reads all of it, until its backfill gets there.

## Carry-over

A batch records the epoch of its tally. A later epoch sees an empty one, and the first block that touches the batch deletes
the old ballot rows. So a boundary does no work per batch. Receipts name the original opening header and count ballots
under the entry's epoch, and a list cursor stays valid. The price: the opening block stays unpruned until the last outcome,
where a copy released it at the next boundary.

## Left as it is

Batch summaries stay in memory, at about 1 KB each, so a backlog is limited to 8,192 batches per member and type. A million
proposals fit if they arrive at least 25 to a block.
