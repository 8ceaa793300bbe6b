# Late records must cost less

## The problem

On 600 real nodes, the ledger stopped 3.5 s into delayed votes. One leader reached its window's limit, and the next three were nullified as silent, because
their first blocks took 276, 364 and 599 ms. Many machines had lost 30 to 55% of their CPU time to other tenants.

By reading: a node signed at its token rate whatever the ledger recorded, up to 16,000 records a second in all, each over about 50 pages. It resent them to each new
leader, which assessed and packed them in single steps. The old path had paced sets by their leaves, and nothing had replaced that.

## Options

| Option | Remark |
| --- | --- |
| Charge tokens by page | Needs constants that fit every machine, and a stall still accumulates records |
| Longer timeouts after a silent leader | They already double from the second failure. The backlog grows meanwhile. |
| **A window of unrecorded records per node** | Chosen. Choices that wait merge into one record, so a late ledger gets fewer records. |
| **A leader stops by its measured time** | Chosen too, since faulty signers keep no window |

The window is 1 + 512 times the node's share of the weight: 913 records for the cooperative of 600, and no limit that a small cluster reaches. Records of one page,
on a new opening or with a BLS signature, have their own window with 6 more, because they follow the blocks in flight and merging would break their aggregates.

## The first attempt made it worse

It exempted records with a BLS signature, on the guess that a stall opens no new page. A slow leader does open pages without recording ballots. Each node then held 60 such records,
and the next leader got 36,000. The time limit was the second mistake: it began before the pool was scanned and sorted, which alone took longer, so each step assessed one
record. On 600 real nodes, receipts stopped for 60 s under unanimous votes, which had worked before.

A step's time now begins after the selection, lasts at least as long as that took, and covers at least 512 assessments. Steps still scan the whole pool.

## Numbers

`RecordPoolBenchmark#printBacklogCosts`: a new leader, 600 signers, native signatures, thread CPU time, one run with a cold JIT on a loaded machine.

| Backlog | Blocks | Total ms | Longest step, ms |
| --- | --- | --- | --- |
| Unanimous, 4,200 records: the bound of light nodes | 1 | 130 | 87 |
| Unanimous, 36,000 | 4 | 486 | 111 |
| 50 pages per record, 1,200 | 2 | 94 | 33 |
| 50 pages per record, 12,000 | 13 | 1,094 | 43 |

A block's aggregates are outside the time limit, and cause the long steps. A record on 50 pages costs 90 µs.

The simulator reproduced neither failure, because it charges nothing for scans, assessments or pages. With delayed votes and `--fault slow_third`, one run each of the first attempt:

| Before, after | Records a second | Blocks a second | p50 in ms |
| --- | --- | --- | --- |
| 126 nodes, 1,000/s | 5,829, 5,291 | 12.4, 14.4 | 712, 504 |
| 600 nodes, 300/s | 4,872, 5,083 | 6.8, 8.6 | Not finished, 563 |

Every finished run lacked outcomes: 265 and 285 at 126 nodes, and 91 at 600. The three heaviest nodes stay paused in that fault, and the command counts their answers as given,
which probably explains it. That was not traced. The windows and the time limit were not measured apart.

## Other traffic of a stall

Each node sent its vote to all others every 2 s. It now sends it to 64 in turn, besides the collectors. Each also probed 172 clocks a second while views were overdue or its
records missed windows, and now does so once a second per 64 nodes.
