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

### Before the last changes

The load average was 50 to 140, and most runs had the lowest priority.

| Check | Commit | Result |
| --- | --- | --- |
| `smoke`, `weight_change`, `heaviest_paused`, with the earlier checker | `b0e9545e` | Passed |
| The other 17 scenarios | `9c26b262` | 16 passed. `random` failed by an error of the checker (1). |
| `every_ballot`, 13 nodes on 4 cores | `7efd98ba` | **Failed**: a wiped node needed over 90 s to vote. One ballot was reported lost by an error of the checker (2). The recorder stopped before the 25 s deadlines of six proposals. |
| `every_ballot`, 13 nodes on all cores | `bf2ceea3` | Passed: 67,719 submissions, 18 epochs, 842,718 recorded ballots. 254 manual votes were lost with a disk; that node's keys were then rotated. |
| `byzantine_leaders` | `3de3de94` | **Failed** by an error of the scenario (3), without a violation |
| `bin/upgrade-test`, one round from each of `d5b40f0`, `a46afe3`, `2ccc73b2` and `12e01976` | `9c26b262` | Passed |
| 81 reproductions of earlier bugs | `9c26b262` | 66 passed. 12 fail in their set-up, because they [build an earlier format](reproductions-under-rules-4.md) or disk layout. One audit of 530 large epochs exceeded 90 s. Two lacked a program, and passed with it at `3de3de94`. |
| Nine cases on five nodes that try to lose a manual vote or to get its node accused (4) | `2a0d0037` | No loss, changed choice, offense or conflict. The last case had a bug in its script, and passed at `3de3de94`. |

1. It accepted a ballot offense's entry only in the same or the next epoch. An epoch of 0.3 s put a valid entry two epochs later. It now accepts any later one that names a proposal of the offense's epoch, and the same history passes. A second model checked that change.
2. The test's webhook needed 13.2 s for every request that began with that proposal, against a timeout of 10 s. The checker now computes that delay.
3. With leader terms, attackers must object to get a turn, and the scenario counted their windows by polling. The attackers ran without the optimizing compiler, declined as too busy, and their windows ended between two probes. They now have that compiler, and the log supplies the count too.
4. A kill of one or all nodes right after the acknowledgment; a pause over three boundaries; two rotations with a changed policy; a restore or a wipe, and then the opposite vote; a lost journal or vote store, and a rotation.

| Simulation seeds | Commit | Failures |
| --- | --- | --- |
| 14,000 from 11000000 | `b0e9545e` | `EVIDENCE_DELAY`: 11002616, 11010662 |
| 3,000 from 11014000 | `2a0d0037` | `IDLE_WRITES`: 11014869, 11015407, 11016582, 11016619. Empty blocks renewed a faulty leader's term. All four pass at `3de3de94`. |

### From the manual alone

| Feature | Commit | Result |
| --- | --- | --- |
| A mirror, and a mirror of it | `bf2ceea3` | Every read was right, also after a kill. The second mirror reported itself current while the first was cut off; that was then fixed. |
| A board, for a member with 12 of 15 nodes: one down, one restarting, one wiped | `3de3de94` | Policy changes, instructions, each documented error, the export and notifications behaved as documented. The explorer was not tried. |
