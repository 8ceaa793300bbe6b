# Pacing records by weight

## Problem

On 600 machines under `delayed`, blocks held 5,287 records a second, or 896 each, which is about what a leader's limits of 60 ms and 384 KiB admit. Every node verifies and counts
each record, and receipts carry them. A node signed whenever its window had a free slot, up to four records at a time, so the rate rose until the leader was saturated.

## A model first

The simulator needs 5 minutes and 30 GB for 600 nodes, so the options were compared in a throwaway queue model: the reference weights, 3,000 proposals a second with the `delayed`
answers, a block every 90 ms, 50 ms from a node to the leader, and no CPU cost. Latency runs from the deciding answer to the block that decides, for the worst threshold. One seed.

| Rule | Records a second | p50; p99, ms |
| --- | --- | --- |
| No pause | 18,499 | 90; 130 |
| One pause for all nodes | 5,580 | 140; 210 |
| The same, longer | 2,790 | 200; 300 |
| Rates by the square root of the weight | 2,704 | 160; 420 |
| The same, at most 300 ms | 2,858 | 160; 330 |
| By the square root; at once if the vote decides at the tip | 3,342, of which 1,438 at once | 150; 250 |
| **By the square root, at most 300 ms; at once if twice the weight decided a block earlier** | 2,999, of which 303 at once | 150; 260 |
| The same with a budget of 2,000 and 400 ms | 2,170 | 190; 310 |
| The same with a budget of 4,000 and 400 ms | 3,642 | 130; 240 |
| Rates by the weight, at most 300 ms, with that exception | 2,535 | 180; 300 |

- The square root minimizes the mean wait by weight, and alone it has a worse p99 than one pause for all: the proposals that hinge on a light node wait for its long pause.
- Testing the tip made half of all records urgent. Most tallies come within a node's weight of their threshold for one block, and ballots in flight then decide them.
  A tally that was close in the final state and is still open at the tip has stalled.
- Below 3,000 records a second, each 1,000 saved cost about 45 ms. They save about 5 ms per block at the leader and as much at a follower, so we stopped there.

## What was built

- The pause follows only a record with more than 8 ballots, so at low rates nodes still sign equal records, which a leader aggregates.
- A choice within 3 s of its deadline ends the pause too. An urgent record has one slot beyond the window.
- Deferred pages share a record unless each could join an aggregate.
- The window is 1 + 1,024 times the share, in place of 512. With one slot, the round trip of over 300 ms paced the nodes of middle weight, whatever their pause.

`bin/simulate latency` on the table of 600 nodes with `--votes delayed --rate 300 --duration-ms 7000`, seed 1, one run each. The builds differ only in these four points, which were not measured apart.

| | Records a second | Median core | Record bytes per decision | p50; p99, ms |
| --- | --- | --- | --- | --- |
| Without | 7,284 | 48% | 3,568 | 261; 392 |
| With | 4,106 | 34% | 2,323 | 254; 372 |

The count includes late records, and small ones of heavy nodes, which a tenth of the peak rate leaves unpaced.

## On 600 machines it first did the opposite

The next run had 7,208 records a second. We suspected the urgent choices. A log of one real node of rank 200 in `bin/replay-benchmark`, at 3,000/s, showed none of those, and two other causes:

| Cause | Fix |
| --- | --- |
| Prompt records now took most late choices along. The late records shrank to 11 ballots, below the 64 that started their pause, and followed at 10 a second. | A late record also starts a pause if a prompt one has lately. It is 4 ms per node, at most 2 s, and ends near a deadline. |
| Five seconds of pages exceed the load of 2.5 MiB that fits any block. The remainder became a second record, which was small and ended the pause. | A record on hot pages may have 8 MiB, and is signed again in parts if they become cold. The whole queue's ballots decide on the pause. |

That node went from 15.0 to 4.9 records a second, in one run each, at block intervals of 120 and 90 ms. The next run on 600 machines had 2,545 a second in blocks, with several nodes far behind.
The model had no late records, and the simulator's tenth of the rate hid the load limit.

## The leader's pool

A real leader in `bin/replay-benchmark --leader --votes delayed --rate 1500` took 3,727 records a second with 321 ms/s of its replica thread, in one run on a loaded machine.
Executing them was 14% of its samples, verifying 11%, assessing 4%, and holding them for evidence 5%. The scans of the pool were about 2%, so they stay.

## Not built

| Option | Why not |
| --- | --- |
| Sign just before the leader's next block | It would save half a block interval, but the leader verifies records while they arrive, and block times vary by more than that |
| Late choices ride in prompt records | They do on pages with an open choice. The others would enlarge every receipt. |
| Resend less to a new leader, and drop its recorded records by lookup | Leaders now keep their term, so a handover is rare |
