# A history check of rules version 4

Rules version 4 replaced the ballot path and the value reads. A model that wrote none of that code tested both on real processes,
with its own recorder and checker in Python. They are not in the repository. All runs and labels are model-made.

## Promises checked

| Promise | Check |
| --- | --- |
| One chain holds every commit | Entry hashes and each block's ledger root are recomputed. Three nodes return the same entries and ballots. |
| An outcome depends only on timely ballots and one snapshot | The checker decodes every block, applies its records, fences and key changes, and derives each column, weight and outcome. |
| Weights change only by decision, at a boundary | Each snapshot follows from the passed entries. |
| No stale read | Each head, proof, tally and `404` reflects every commit that was seen before its request. |
| Values, keys and histories are right | Each answer equals what the entries give at its head, scheduled versions included. The three commands run once per run. |
| No vote is lost, and each counts once | Each acknowledged manual vote, webhook answer and rule's choice is recorded, or gets a reason below. |
| No honest node is accused | No offense entry exists. |
| A double vote leaves proof | A separate program signs with a node's keys, over the peer protocol. |

Only `audit` checked signatures and the value map's hashes. It accepted all four ledgers. Five planted errors in a record
(dropped records, a wrong vote, version, history and key list) and a stale head were all reported.

## Runs under load

Seven nodes, two with a separate signer, ran on four cores of a machine with a load average of 50 to 150. They got 80 to 180 proposals a second, with
deadlines of 1 s to 1 hour, and a weight change about every 5 s. The webhook answered `later`, and voted 0.1 to 13 s afterwards. Operators voted before and after outcomes,
also against the webhook. Each restart changed the node's policy. A restart took about 20 s, which limited the number of faults.

The faults were kills, a kill of all nodes, stops, pauses with and without a quorum, wipes, a wipe before a boundary, restores of a recent and an old copy
(one through a checkpoint), a lost journal, a lost choice store, a killed or restored signer, and key rotations.

| | Run 1 | Run 2 | Run 3 | Run 4 |
| --- | --- | --- | --- | --- |
| Commit | `199b200b` | `199b200b` | `1060c912` | `f645ee63` |
| Faults; boundaries | 8; 26 | 8; 61 | 5; 24 | 8; 23 |
| Decisions | 19,210 | 71,982 | 28,333 | 20,153 |
| Ballots | 124,302 | 488,032 | 177,779 | 125,815 |
| Wrong outcomes, wrong or stale reads, offenses | 0 | 0 | 0 | 0 |
| Conflicts without blame, after a rotation | 3 | 3 | 2 | 0 |
| **Manual votes** recorded | 1,114 | 3,167 | 845 | 543 |
| Not recorded: under 1 s left, or the node or quorum was down until 5 s before the deadline | 10 | 13 | 14 | 10 |
| The disk was lost before a block held it | 0 | 1 | 0 | 0 |
| Voided by a rotation after a lost disk; of those, on open proposals | 4; 2 | 122; 51 | 32; 15 | 0 |
| **Webhook answers** recorded | 54,293 | 211,502 | 78,214 | 55,874 |
| Not recorded: after the deadline | 7,462 | 28,420 | 10,971 | 8,765 |
| Under 1 s left | 45 | 332 | 180 | 295 |
| The node or quorum was down until 5 s before the deadline, or the node restarted and had to ask again | 419 | 437 | 589 | 497 |
| 1 to 5 s left, in the first seconds of the run or during a fault | 4 | 0 | 0 | 6 |
| Lost, by find 3 | 0 | 0 | 0 | 2 |

Seven ballots of run 4 are in two records each, with the same choice. No other ballot is recorded twice, except after a key change voided it.

## Directed cases

Each ran on five nodes, for a node with a separate signer and, where it applies, for one without.

- **Losing a vote:** a wipe and a boundary; a kill right after the acknowledgment; 24 separate late votes in an idle cluster; a vote 1 s before the deadline;
  807 cold pages with 4 s left; a signer that is down, paused or wiped; rotations; a removal and readmission. Only find 1 failed.
- **Accusing an honest node:** an unrecorded vote, then a restore of the node, the signer or both, and the opposite vote; a changed policy; a copy whose journal contradicts
  the chain. No case gave an offense.
- **Hiding a double vote:** 26 cases. The second choice came after the outcome, the deadline, the page's end, a fence or two boundaries; with another anchor, a wrong epoch or an unopened number;
  split over two nodes; or to a holder that was then killed, paused or had been wiped. Each gave an offense within 3.2 s of the case's last step. Five ran again under 100 proposals a second.

## Finds

1. **A second vote on a decided proposal, fixed.** A key change voids ballots in the pages of decided proposals too, while tallies keep the first ballot. A node without its stored vote
   answered `late` to another choice, and reported it as recorded. It now reads the history if its keys have changed since the decision
   (`LateBallotsTest.aKeyChangeAllowsNoSecondVoteOnADecidedProposal`).
2. **A lost disk and a later rotation void a recorded manual vote.** This follows from the design, and the manual now says so.
3. **A reload of the policy skipped a page, fixed.** Two late webhook answers were not recorded, with 26 s left. The first guesses were a revoked yes and a record lost at a boundary,
   and a directed run lost none of 12,000 ballots. The signer's journal then showed that neither was signed. A reload visited the open pages one per task, by height, and so missed a page
   whose last proposal was decided meanwhile, as this one was about 0.1 s before the reload's log line. Such a page awaited the old dispatcher until a restart. A reload now lists the open pages at once
   (`LateBallotsTest.aPageThatIsDecidedDuringAReloadFollowsTheNewRules`). The cause is inferred from that timing and the test; the four runs precede the fix.
   A short fifth run at `ed3f6667`, with a killed signer, a restore and 6,778 decisions, had no violation.

Not tested: partitions, power loss, withdrawals, streams, floods, double consensus votes, and the upgrade.
