# Rules version 4 on 600 nodes

## The question

Release 0.3.0 collapsed on 600 nodes under delayed votes, and 126 nodes had hidden such a collapse before. Version 4 removes the search that
caused it, but has costs that grow with the number of voters: a record per voter and block, which every node verifies and counts, and receipts
with thousands of records. One machine has the cores for 22 nodes, and the simulator charges neither storage nor the API.

Do 600 one-core nodes give every proposal its expected outcome for three minutes of delayed votes at 3,000/s, through a weight change and a pause
of the three heaviest nodes? If not, which thread takes the time?

## First run: a stall that never ended

At `b9db99a1` the prompt steps had no failure, and a p99 of 817 ms (`cold`) and 826 ms (`independent`). The cluster was a poor one: the median node lost 7% of its
CPU time to other tenants, and the machine of the heaviest node 55%. The ledger stopped 3.5 s into `delayed`, and had committed nothing when the run was ended 100 s later.

| Step | What the metrics and logs show |
| --- | --- |
| Trigger | One leader needed 166 ms per block and reached its time limit. Its successors needed 276 to 599 ms for their first block, and were replaced as silent. Nodes had signed records at their token rate, whatever was recorded, and sent all of them to each new leader. |
| Amplifier | Two seconds after the last commit, every node started [barriers against all others](barrier-congestion.md). Round trips rose to 25 s. |

Neither shows on 22 nodes: both costs grow with the number of nodes. The second run asks whether the two fixes suffice.

## Second run: the fix was worse

`26c6ff68` had both fixes, and stopped deciding 12 s into `cold`, under unanimous votes. Blocks kept coming, 3 to 5 a second, and 53,887 proposals expired. The barriers stayed at about 200 queries a second.

| Cause | Evidence |
| --- | --- |
| After one slow window, each node resent up to 60 records for aggregates, which the new limit on unrecorded records did not cover. The leader's new time limit began before it sorted its pool, so a step assessed one record. | By reading, and the leaders' profiles |
| Holding other nodes' records for evidence cost time in proportion to the backlog, for each arrival | 40 to 45% of a leader's replica thread |

The simulator showed neither, since it charges nothing for scans. [late-records-cost-less.md](late-records-cost-less.md) and [held-records.md](held-records.md) have the fixes.
A time limit needs a least amount of progress, and a limit on a backlog must cover every kind of its items.

## Third run: no collapse

The build was `54f9b522` with the change of `199b200b`, on a third cluster. The median node lost 1% of its CPU time to other tenants, and the worst 31%. All three fixes ran together, so none has a gain of its own.

| Step | Offered | No receipt | Wrong | p50; p99 of the worst threshold, ms | Blocks/s | Median core | Median resident MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cold` | 89,745 | 0 | 0 | 396; 659 | 11.3 | 0.38 | 626 |
| `delayed`, 105 s | 314,053 | 0 | 0 | 663; 2,293 | 6.0 | 0.58 | 917 |
| `epoch-change` | 75,026 | 0 | 0 | 551; 1,338 over all thresholds | 6.4 | 0.61 | 932 |
| `pause-delayed` | 149,777 | 7,762 | 0 | 543; infinite | 6.8 | 0.57 | 1,123 |

Release 0.3.0 had lost 24%, 64% and 67% in the last three steps, on another cluster. After the pause, 7,465 receipts did not arrive within 70 s, 291 submissions were refused
after their 10 s deadline, and 6 as overloaded. The busiest node decoded the same blocks again for each late receipt; [receipt-cost.md](receipt-cost.md) continues from there. The hosts stop their nodes
once commits end, which may have added to those failures. The paused nodes needed 8 s to answer again.

Under `delayed`, a follower's replica thread took 230 to 370 ms of each second, signature workers 80 to 110, and the collector 55 to 100. Of the replica's samples, 22% were counting records,
21% deciding and writing, and 16% commits. A leader built a block in 101 ms, and a handover took 613 ms. Those two set the latency.
