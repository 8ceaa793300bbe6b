# Reports and key prefixes on a mirror

`report` fetched and proved every decision: 37 s for the 100,000 that `--json` lists, on three busy cores, so about 20 hours for a year.

## Counts

A late ballot changes a decision's counts until its deadline, up to 30 days later.

| Option | Verdict |
| --- | --- |
| Apply deltas during execution | It needs each decided column until its deadline, and a second implementation of which ballot counts. Not built. |
| Count a day once its deadlines have passed | The last 30 days, 16 million entries, would be read for each report. Not built. |
| Count chunks with the tally's own code, and again after a block votes near them | Chosen. The index's rows of voted pages tell without reading a block. |

A chunk has at most 8,192 entries and ends at midnight, so whole days need no ballots, and another period at most two chunks. Each states the heights for which it holds, so
mirrors give equal answers at one height. The rows are in the ledger's index, which is never ahead of the blocks, so they need no recovery of their own.

Counting first took 60 us per entry on busy cores, 44% of it to build the ballots' text one character at a time. A table by packed byte replaced that; it was not timed by itself.
The indexes of 2 million entries are complete 18 to 21 s after their copy ends.

| A year's report as text, with 1,000 proved decisions | s |
| --- | --- |
| 2 million entries, quiet machine, median of three in each of three runs | 2.4; 2.0; 2.1 |
| 20 million, three busy cores | 2.2 |
| 20 million, eight busy cores shared with the source: median; worst of three | 3.4; 3.6 |

## Key prefixes

Rows by key and then by position make a prefix of many keys seek once per key. Rows by run of 65,536 entries and then by key take one scan per run, whatever the prefix:
8 ms to find that 20 million entries have no match.

## Scattered matches

The search was cheap, but each match decoded three blocks with every hash: its own, its opening, and its own again for the inclusion path. Pages of 100 matches:

| Change | Median, ms | Conditions |
| --- | --- | --- |
| None | 140 to 190 | 2 million, busy cores |
| Headers without entries; the path's low siblings while the block is at hand | 57 to 87 | 2 million, quiet machine, so not comparable |
| Before one proposal is decoded instead of its batch: a rare key; a rare member | 123, 110, 98; 87, 65, 68 | 20 million, busy cores, alternating |
| After | 82, 84, 85; 80, 71, 58 | The same |

The worst pages still took 204 ms, against a target of 100. In a profile, 41% was to decode and hash all entries of the match's block, 18% to hash its body, and 15% to skip over proposals.
Now a scattered match skips the body, decodes entries up to the end of its group of 32, and stops at its proposal. A second match in one block loads all of it, so no block is decoded more than twice.
The three parts were not timed singly. On 2 million entries and eight busy cores, alternating, after 30 pages of warm-up; three sampled pages had equal checksums in both versions:

| Median/worst of 30, ms | Before | After |
| --- | --- | --- |
| A rare member | 65/99; 68/86; 69/89 | 67/87; 62/84; 69/93 |
| A rare key | 76/96; 75/100; 74/93 | 56/71; 56/83; 57/77 |
| A rare prefix | 68/86; 71/98; 65/104 | 47/75; 50/66; 55/77 |

The member's pages, which came first, gained nothing, for an unknown reason. The worst page of a warm-up took 229 to 511 ms before, and 232 to 367 after.

| The same three filters on 20 million entries, after the change | Medians, ms | Worst |
| --- | --- | --- |
| Right after the copy, beside the source | 117; 254; 185 | 733 |
| After a restart, three rounds of new pages, with 400 to 690 MB of disk reads each | 80 to 111 | 458; 129; 137 |
| Each round again, from the page cache | 67 to 81 | 122; 91; 98 |

So the target was missed for scattered matches in a new process or from the disk: a page read up to 200 blocks in turn.

## Parallel reads

A mirror loads up to 32 scattered candidates ahead of its page, and proves them, on 4 to 16 threads. A node still reads in turn, so that readers keep their bound on its CPU.
The figures are from 20 million entries and eight cores of a busy machine: ten pages of each of eight filters per round, from the first answer after a start. Each row adds to the one before, and has one start per column unless it lists more.

| Change | A rare key's first ten pages: median; worst, ms | The worst page of later rounds | The first ten with an empty page cache |
| --- | --- | --- | --- |
| Parallel reads | 151; 286 | 82 | 164; 307 |
| An index cache of 128 MiB, since RocksDB took half of the reads' CPU time; and up to 2 s of discarded pages before the mirror listens. Not timed singly. | 44; 94. In two starts with a partly empty page cache, 104; 126 and 47; 105. | 69 to 122 | 109; 150 |
| `key=` uses the index of keys, in place of 95 KB of tags per match; a compressed index | 43; 101, and 43; 93 | 68; 67 | 134; 153 |

One page of a rare member took 180 ms in the second row, for an unknown reason. In the last row, 479 of 480 pages from the page cache met the target of 100 ms, and all 240 did at 2 million.
The last change lowered a rare key's warm median from 33 to 51 ms to 29 to 36, and gained nothing from the disk. There the target is still missed: a page reads 28 MB, because a record's checksum covers its whole block.
Reading parts of a record, checked against the Merkle nodes and the proposal's ID, is untried. The warm-up needs a million entries at the start, so it does not cover the first pages after a first copy, which were not timed again.

Beside these pages, a year's report took 2.3 to 2.9 s in nine runs at 20 million. At 2 million, five took 2.2 to 2.7 s, and the first took 8.6 s, for an unknown reason.
