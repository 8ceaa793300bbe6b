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
