# Writes to keys with long schedules exhausted the heap

## How it showed

A model-run test of limits gave 4 tables of 2,048 keys 365 scheduled versions each, and then set each table with one atomic proposal of immediate effect. Every node that
executed the deciding block exited with `OutOfMemoryError`, and built the same block after its restart: 17 exits in 180 s.

## Cause

The rules charge a change 3 units, or 7 with an effective time, whatever its key's schedule holds. The map did three things in proportion to the schedule:

| Step | Per key with 400 versions | For one turn of the main queue |
| --- | --- | --- |
| It kept each key's decoded versions until the block was built | 48 KB | 360 MB |
| It deleted one row per cancelled version | 400 deletions | 3 million, copied twice |
| A scheduled write stored the whole schedule again | 26 KB | 112 MB |

The bound on unfinalized blocks counted only the values of written rows, so a deletion was free.

## Options

| Option | Result |
| --- | --- |
| Charge a change by `earlier_count` | Changes which blocks are valid, so it needs a rules version. A ledger in the crash loop could not pass that upgrade, and one proposal alone would still take 800,000 deletions. |
| One range deletion per key | Rejected on paper. The write buffer searches its ranges linearly at each read, and one key's range can hold a longer key's rows. |
| A queue of ranges, drained by scans of the finalized table | Rejected on paper. A block's rows would depend on when its ancestors became final. |
| **Keep only start times, store schedules in segments, and queue the excess deletions** | Chosen. No hash and no message changes. |

## Fix

- `KeyEdit` keeps a block's own writes, and near the limit of 400 the schedule's start times, 3 KB. It decodes one key at a time when the block is built.
- `StoredRecord` stores a schedule in immutable rows of 32 versions. A row of release 0.4.0 is a record without segments, and is split at its next write.
- `ObsoleteRows` deletes 16,384 rows per block, and stores the version numbers of the rest, one row per key. A block can create at most about 13,300 such rows, so the queue drains. It pauses while 8 blocks are not final.
- `BlockTree` counts keys, deletions and 96 bytes per change.

## Cost

Every block reads one more row, the queue's cursors. A full schedule is 13 rows, which a write reads twice near the limit. Ordinary writes took 5.2, 5.5 and 4.9 us in `bin/value-map-benchmark` on `zipf`, against 7.0, 5.1 and 5.0 before.
The time of a write still grows with the schedule,
since `earlier_root` needs up to 800 hashes when the first version leaves; only a rules version can charge that. The index has version 4, so that 0.4.0, which cannot read segments, refuses it.

## Tests

`LongScheduleTest`. With the fix, the four proposals of the first run were decided in 2 s without an exit. In another run, 0.4.0 exited 5 times in 60 s with one of four proposals decided; the same
directories then started with the fix, and decided the rest within 10 s.
