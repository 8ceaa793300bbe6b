# One voter could make a receipt read thousands of blocks

**Found by** a model's reading of the record index, and then shown by a test.

**Cause.** The index listed the blocks that add a ballot to a page, not to a proposal. A voter that adds one ballot per block makes 4,096 blocks part of every receipt of a full page,
and each further faulty voter as many again. In the test, a receipt that needs 3 blocks read 102.

| Option | Result |
| --- | --- |
| Index the numbers that a block's records name | A record can repeat all earlier choices |
| A row of positions for every voted page | By arithmetic, 60 more rows per block under the peak's delayed votes |
| **A row only for a page that is 256 blocks old, if not all of its positions gain a ballot** | Chosen |

**Fix.** Execution reports those positions as a `PartialVote`, and `PageReader` skips the blocks that added nothing to its proposal. A receipt now reads at most the 256 blocks after the opening,
and one block per recorded ballot. It holds one record of at most 8 KiB per voter, and no block. Blocks that 0.4.0 indexed have no such rows, and are read as before.

**Cost.** One OR per counted word, and a row of a few bytes per block and old page with partial ballots. A receipt still scans those rows.

**Test.** `SpreadBallotsTest`.
