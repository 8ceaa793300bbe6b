# The final check of release 0.4.0

A model that wrote none of the product's code ran these checks, on a 32-core VM that other builds and tests shared. Every run is listed, and none was repeated to make it pass.

## What the history check covers

| Promise | Check |
| --- | --- |
| A commit has a certificate of its epoch's weights, and none conflict | `certified_commits` |
| One hash chain holds every commit, provable against later heads | `one_chain` |
| No honest node shows a ledger without a seen commit | `no_stale_reads` |
| A double vote leaves proof, and no honest node is accused | `offenses_proven`, `no_false_accusation` |
| Nothing commits on less than its threshold; an outcome depends only on the timely ballots and one snapshot | `thresholds_met` |
| One outcome per proposal; one choice per honest node | `decided_once`, `chosen_once` |
| Weights change only by decision, at a boundary | `weights_by_decision` |
| An accepted choice is recorded, also after the outcome, a restart, a boundary or a key change | `no_lost_ballots` |
| After the faults, every node recovers and every proposal has an outcome | `recovery` |

It does not cover power loss, withdrawals, scheduled values, streams or the commands. The simulator and the module tests do.

## Gaps in the checker

| Gap | Now |
| --- | --- |
| An expiry was justified by its time alone | It must count exactly the ballots that were valid at the deadline, and they must decide nothing |
| A contradiction matched any changed choice of its node and epoch | It must match the proposal number |
| Ballots that a key change had voided counted as timely | The replay voids them |
| Only a ballot whose loss caused an expiry was missed | Each honest node's ballot on each proposal is recorded, or has one of three reasons |

The last one matters most: with two thirds of the weight enough, a node can lose every ballot of a minute and no outcome changes.
Most proposals of the load have a deadline of 6 hours, so no fault excuses a missing ballot on them. The reasons are a deadline within the documented margin,
a node that did not vote promptly throughout a short lifetime, and a disk that was lost after a manual vote.

## Runs
