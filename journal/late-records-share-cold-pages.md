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

- A late record with an eighth of that load in pages older than 10 s ends at a multiple of 2,048 numbers. At 600 nodes a block holds five such ranges, each for all of its signers.
- After a refusal for the cold load, the leader still offers records within the ranges that it has taken, and hot ones.
- A step and a sender's quota count what an assessment has read from the store, in place of all its cold pages. A useful record on open proposals still counts in full toward the step.
- A marked record whose group exceeds a block's 16 aggregates is recorded singly. An aggregate counts as 20 records when a node judges whether blocks are saturated.

| Other option | Why not |
| --- | --- |
| A mark on cold pages binds no leader | A faulty leader could keep a returning node's ballots from the ledger until their deadlines |
| A larger budget | It changes which blocks are valid |
| Measured time for all assessments | Built. Overdue ballots on 1,500 large proposals then counted in time, and a timely proposal waited over 5 s behind their decisions (`aTimelyBallotDoesNotWaitForOverdueOnes`). |
| Aligned ranges for votes on open proposals too | Scattered manual votes would need more records before a deadline |

## The first fix did not suffice

A second run on 600 nodes, with a partition of 60 s, again had objections over marked late records end four terms. Each new leader took such records into its first blocks, and then almost none, with 1,000 in its pool. We found two more causes by reading:

- The first fix aligned only records on *cold* pages. One node's record makes them hot for 8 s, so the others signed long unaligned records, which were too large once the pages had cooled.
- A leader charges a sender for the cold pages of each useless record, and all cold records wait while it is in debt. A returning node starts with the pages that are about to expire, so 194 nodes sent the same expired range, each at the full price. The following ranges expired while they waited.

**The second fix has not run on 600 nodes.** A simulation of 100 nodes, of which 30 returned after 60 s, did not show the bug before it: with 50 blocks a second, all late ballots were recorded in 8 s.

**The price.** A returning node signs about five times as many late records.

## Tests

`RecordPoolLoadTest.aBlockWithoutColdLoadToSpareTakesLateRecordsOnTheSamePagesAndOnHotOnes`, `aMarkedRecordDoesNotWaitWithItsGroupForAnAggregate`, `expiredRecordsOnTheSamePagesDelayNoLaterRecord` and `LateBallotCostTest.lateRecordsOnManyOldPagesEndAtTheSameNumbers` failed without the fixes.
`replaysOnColdPagesAreExaminedWithinAQuotaAndDelayNoHotRecord` keeps its limit of 200 ms for pages that exceed the memory. A model's review found that our first version no longer bounded replays on cached pages.
Those now cost an estimated 1 us per small page, which is not measured, so about 20 times as many are examined as before.
The weight of an aggregate has no test.
