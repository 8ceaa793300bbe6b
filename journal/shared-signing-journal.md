# One journal for votes and choices, and a store for cold choices

## Problem

A block's vote needs one sync. Its choices must be durable before their signature leaves, and must not add a second one. A choice binds for up to
30 days, which is 7.8 billion numbers or 2 GB at 3,000/s, so neither the heap nor a journal that each start rewrites can hold them.
The largest journal of 0.3.0 has 176 MB of records in one hex line of 352 MB, and its reader held several copies.

## The shared sync

Both signers append to a buffer, and `JournaledSigners` syncs once before it returns either result. The vote signer replaces its records whenever its
floor rises. That used to rewrite the file; it is now an append of a reset record and the remaining votes. The vote signer itself is unchanged.

CPU time per call in us, four alternating rounds of 4,500 blocks of 180 proposals, on a machine with a load average above 30:

| Call | Rounds |
| --- | --- |
| One vote, with its BLS signature and sync | 341, 341, 346, 309 |
| Plus head, header and Ed25519 record | 489, 430, 374, 432 |
| Plus the record's BLS signature | 629, 611, 540, 678 |
| The second row without the node's cached pairing | 1,632, 1,664, 1,628, 1,607 |

So following the chain and signing a record costs about 0.1 ms per block, or 0.5 us per proposal. The cache of BLS checks by itself saves 1.2 ms per block.
A switch that skips the check in the node's process would save the same, and would make the two signers different code.

Each sync writes 8 KiB, the log's minimum of one data page and one parity page. The choices are 107 bytes of it.

## The cold store

| Option | Verdict |
| --- | --- |
| One array file, written in place | A late choice rewrites a synced page, and a torn write can destroy 16,384 older choices |
| Segment files of 256 KiB, replaced atomically | 7,400 files. One record can touch thousands, so its cost is up to 1 GB of rewrites. |
| Rows of 1,024 numbers in RocksDB | Chosen. The node has the library and a wrapper that is tested against torn writes. Pruning is one range deletion. |

The first two were estimated and not built. With the third, a record with one choice in each of 2,700 rows took 20.4, 14.8, 14.3 and 16.4 ms.

The store is written only when the cache of 2,048 rows is full: every 12 minutes at 3,000/s, and every 3 days at 7/s. A compaction copies the unstored
rows into the new journal instead, at most 0.6 MB, so that it waits for no flush. The write is on the signer's thread. The slowest of 72,000 calls took 37 ms,
and calls without ballots reached 15 ms.

A row may reach the store before its journal record is synced. It then binds without having been signed, which is safe.

## Damage

The votes of a damaged journal are void, as before. The ballot records before the damage are kept, and those after it dropped. A prefix is what a
restored disk looks like, which the fence covers. Records after a gap could lack the voter or the opening that they refer to.

A corrupt store would stop the signer at each read of that row, so the next start sets it aside. That also drops its intact rows.

A store first outlasted a missing journal, since more binding choices looked safer. That was wrong. Operators who go back to a backup must remove the journals,
and the stored numbers then mean other proposals, on which the node would sign the old choices without asking its policy. A copy of a peer's directory
without its journal would also bring that peer's carried choices. So a store without a journal is set aside, and a store names its ledger.

## Conversion

The old reader now makes two passes in windows of 256 KiB: all checksums, then the records. One pass would store choices from a line that turns out torn.
Sheets and late choices go to the store by opening hash, 4,096 openings at a time, before the journal is rewritten, so a crash repeats the conversion.
The 352 MB journal converts in a heap of 64 MB; the test takes 5 s, writing the file included.
