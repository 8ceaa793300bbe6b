# Pages, and when their ballots are written

## Problem

Under delayed votes each block adds ballots to about 60 pages of 43 KB. The state hash must cover them, so that a wiped node can verify a
checkpoint, and blocks execute speculatively. A decided proposal keeps its column until its deadline: an hour of the peak is 10.8 million columns in 43,000 pages,
and a deadline of 30 days with one proposal per block is 31 million pages. So no structure may have a heap object per page.

## How the hash covers a tally

Only the last was built. The other figures are arithmetic, for 240 proposals per block.

| Option | Bytes written and hashed per proposal | Remark |
| --- | --- | --- |
| Rewrite each touched page | 10,000 under delayed votes | |
| One row of new ballots per page and block, as in version 3 | 150 to 750 | 60 rows per block, which are deleted again; a cold read merges them |
| One row per block with all its ballots | 150 to 560 | It copies the block's body into the state |
| **A list of hot pages; the blocks are their log** | 79 unanimous, 180 independent, 163 delayed, for all rows outside the value map | Chosen |

A page is *hot* from its opening, or from a ballot on it. The state names the first block whose ballots its row lacks. The row is written after 128 blocks and 8 s, so usually once. The
tip's hash commits to those blocks, so the state is still fully determined.

The price is a replay at each start, and a checkpoint must carry those blocks. It took 0.1 s under prompt votes and 1.1 s under delayed ones, and is bounded by 512 blocks. A key change is the one
edit that a replay of records would not repeat, so it writes the row at once.

Whether a page is hot is hashed state, so the limits and tokens can charge for cold pages without depending on any node's cache.

## The size of a page

Pages of a fixed 256 numbers would need no search. But at 7 proposals a second each opening would rewrite a row of up to 256 headers, and entries, receipts and policies all
name an opening block and a position. A page is therefore one block's batch, keyed by its last number, and a forward scan finds it.

## Speculation

| Option | Remark |
| --- | --- |
| One table with undo logs, as in version 3 | 900 lines. Under delayed votes a block's undo log is about as large as the pages (1.8 against 2.6 MB, by arithmetic). |
| Copy each changed voter's row | 30,000 small objects per block |
| **Copy the page on its first write in a block** | Chosen. It allocates 12 KB per proposal under delayed votes. |

A block can thus hold up to 32 MiB until it is final. `BlockOutcome.load` reports that, so that consensus can bound the sum.

## Cost

`EngineBenchmark`, one run on a loaded machine, in us of thread CPU time per proposal. Every voter signs one record per block. Signatures and the store are left out.

| Pattern | Decoding | Inputs | Decisions, with the value map and the state log |
| --- | --- | --- | --- |
| Unanimous | 1.5 | 2.1 | 10.6 |
| Independent | 2.0 | 1.7 | 8.9 |
| Delayed | 5.6 | 28.2 | 13.0 |

Delayed votes miss the 8 us that counting should take: a block has 30,000 pairs of a record and a page, with 1.4 ballots each. Nothing in the format prevents a faster loop.
