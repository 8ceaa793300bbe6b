# Finding the records of a proposal

## Problem

Under rules version 4 a receipt needs the blocks that recorded a ballot on one proposal number. They can lie anywhere
between the opening and the deadline. Under delayed votes a block touches about 60 pages.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | Rows per block at the peak | Search |
| --- | --- | --- |
| A row per page and block | About 60 under delayed votes | One scan |
| A row per block, with the runs of its voted numbers | 1 | Every row up to the deadline |
| That, with a posting per 1,024 numbers and 64 blocks | 2.25 measured, with the page's own row | The postings of one bucket, then 64 rows for each |

The runs of the last 1,024 blocks are also in memory. [receipt-cost.md](receipt-cost.md) describes the caches of the blocks themselves.

## Measurements

One run of 100 blocks after 150 for warm-up: `EngineBenchmark`'s chains, 600 voters, 240 proposals per block, modelled signatures,
three shared Xeon cores, thread CPU time per proposal. One connection got every receipt, and the bundles of this run were not verified.

| Votes | Index rows | Whole commit | Receipt | Bundle bytes | Decodings per block |
| --- | --- | --- | --- | --- | --- |
| Unanimous | 0.12 us | 7.3 us | 10.6 us | 705 | 1.00 |
| Independent | 0.09 us | 5.8 us | 38.8 us | 1,006 | 1.00 |
| Delayed | No result | | | | |

The run reached its timeout of 170 s, build included, in the delayed pattern. The cause was a working set above the 64 MiB
of the cache of decoded blocks; see [receipt-cost.md](receipt-cost.md). The driver is now `ProofArchiveBenchmark`.

## Related choices

- **Derived evidence** is stored as an index into the block's records. A copy of the record per signer could take 600 times 8 KiB.
  A repair checks the list against the hashes in the entries.
- **Latest values** are read without a lock, and again if the store's tip has moved. A snapshot per read would flush the write
  buffer and sync the log, and a lock would let a reader delay a commit.
- **Single proposals** are found by walking the lengths of the parts, at one small read per part. That needs no further row.
- **The audit** finishes its signature checks before it commits the upgrade, since the ledger checks by version 4 from then on.

## Open

- Pruning keeps the header log, which grows by two rows per block.
