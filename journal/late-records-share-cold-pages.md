# A returning region's late records ended honest terms

**Found by** a model-run test on 600 one-core nodes. After 194 of them had been cut off for 48 s, 92, 51 and 64 nodes objected to three leaders in a row, nearly all over a marked record on decided proposals.
The leaders had up to 5,000 records in their pools, and put about 10 into each block.

## Cause

The late records of a block may touch 2.5 MiB of cold pages, which is about 50 pages at this size. Records on the same pages share that load. Three things wasted it, by reading; the logs had no line per record.

1. Each node cut its late records where their own load was full, so no two nodes signed the same range, and each record needed most of a block.
2. The first record that did not fit closed the class, also for records on pages that the block had paid for, and on hot ones. So nodes of the other regions objected too.
3. A step assessed cold records for an estimated 10 ms, which is one of these, although their pages were in memory.

So a block took one to three of 194 marks. The duty of a mark does not grow with a backlog, but this one was too costly.

## Fix

- A late record with an eighth of that load in cold pages ends at a multiple of 2,048 numbers. At 600 nodes a block holds five such ranges, each for all of its signers.
- After a refusal for the cold load, the leader still offers records within the ranges that it has taken, and hot ones.
- The assessments of late records count by their measured time.
- A marked record whose group exceeds a block's 16 aggregates is recorded singly. An aggregate counts as 20 records when a node judges whether blocks are saturated.

| Other option | Why not |
| --- | --- |
| A mark on cold pages binds no leader | A faulty leader could keep a returning node's ballots from the ledger until their deadlines |
| A larger budget | It changes which blocks are valid |
| Measured time for all assessments | Built. Overdue ballots on 1,500 large proposals then counted in time, and a timely proposal waited over 5 s behind their decisions (`aTimelyBallotDoesNotWaitForOverdueOnes`). |
| Aligned ranges for votes on open proposals too | Scattered manual votes would need more records before a deadline |

**The price.** A returning node signs about five times as many late records.

## Tests

`RecordPoolLoadTest.aBlockWithoutColdLoadToSpareTakesLateRecordsOnTheSamePagesAndOnHotOnes`, `aMarkedRecordDoesNotWaitWithItsGroupForAnAggregate` and `LateBallotCostTest.lateRecordsOnManyColdPagesEndAtTheSameNumbers` failed without the fix.
The weight of an aggregate has no test.
