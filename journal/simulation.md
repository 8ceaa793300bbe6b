# The simulator, and what it found

## Problem

The model checker covers the rules, and fault tests on real processes cover a few schedules a minute. Neither
runs the replica's code through many schedules with Byzantine peers.

## Design choices

| Question | Options | Choice |
| --- | --- | --- |
| Byzantine nodes | Separate implementations; a wrapper around a real replica | The wrapper. It stays in step with the cluster at no cost, and each behavior is 10 to 80 lines. |
| Detecting a fork | Compare the nodes' ledgers; count a block as final once the faulty nodes could complete its finalization | Both. The second needs no adversary that happens to exploit the votes. |
| Planting faults | Switches in production code; copies of classes; rewriting one method in a private class loader | The class loader, with the JDK's class-file API: 70 lines, and no copy to keep in step. |
| Client retries | Always; only after a refusal, a drop or a crash | The second. Blind retries would have hidden defect 5 below. |

**The first adversaries were too weak.** The first 200 seeds passed on code that had every defect below. With the
check for nullified gaps removed, a fork appeared in none of the seeds that ran in 280 s, because it needs a
hidden finalization and a faulty next leader at once. Checking each notarize vote against the certificates that
can exist caught it at seed 444. A leader that always skips views, with a network that hides other certificates
in each view, caught it at seed 2. The other planted faults were caught within 23 seeds.

## Defects

| | Defect | Found by |
| --- | --- | --- |
| 1 | A node took its earlier ballots from the newest block, verified or not. After a restart it never resent a sheet that only an abandoned block had recorded. | A scripted power loss |
| 2 | For the same reason, a faulty leader could forge ballots in a block that fails verification, and honest nodes that had deferred signed those choices as their own. | Reading the code behind 1. A test reproduced it, and the invariant on policy choices was added. 400 random seeds did not find it. |
| 3 | A choice made on a block that never became final was carried into the next epoch. | Reading; reproduced by a test |
| 4 | Two proposals that split the votes of an idle cluster were never proven, since only committed views were compared. | Scripted, 3 of 4 seeds |
| 5 | A banned node kept its accepted proposals pending, so clients did not retry. | 1 of 2,000 seeds |
| 6 | A leader built on a dropped branch and threw, after a rival block under its own key was finalized. | 1 of 2,000 seeds |
| 7 | A node that halted on a fork told nobody, so the other branch went on. | Scripted |
| 8 | A returning node resent its backlog of sheets at 64 batches a second. | Scripted, 750 open batches |
| 9 | Expiry waited for a third leader drawn by weight. With weights of 10,000, 10,000, 10,000 and a small one, and one heavy node faulty, 316 windows did not suffice. Two leaders with more than half of the weight now suffice too. | 1 of 12,000 seeds |
| 10 | The search for dissenting votes rescanned all agreeing votes twice a second: 28% of the simulator's processor time. | A profile |
| 11 | Only a node that timed out raised its timeout. The leader's timer starts first and its nullify ends the window, so each new leader started from the least timeout. Followers now raise theirs too, and an announced block that is missing counts as work. Windows lost before the first decision: 10 before and 4 after for 100 nodes with delays of up to 700 ms, 5 and 2 for 135 withholding relays among 150 nodes. | A run of 600 nodes that passed with 0 blocks. The liveness check had skipped its proposal whenever the honest weight was below 67%; it no longer does. |
| 12 | A forwarded rejoin record that arrived after its commit counted as work for the rest of the epoch, so leaders changed without end. It now expires. | 4 of 30,000 seeds |
| 13 | A rolled-back node rejoined and signed a second choice for a batch. Peers now return the node's sheets that they hold. A sheet that no honest peer holds can still be forgotten; the invariant then counts the node as faulty, as the fault model does. | 2 of 30,000 seeds |
| 14 | A node that had timed out lowered its timeout when the notarization then arrived: 5.8 lost windows on a slow network, and 4.3 after the fix (mean of 8 seeds). | The test for 11, after changes to the heartbeats |
| 15 | A permanent stall: a faulty node completed a nullification for one very light node only, and the others, which ask peers by weight, never asked it. A stalled node now also offers its certificates. | 12 of 20,000 seeds ended unsettled as soon as tables had weights of both 10,000 and under 20; the two traced showed this. None of the 40,000 seeds before had. |
| 16 | A leader whose zone had no live collector saw each finalization only after proposing the next empty block, without end. It now asks earlier. | 1 of 20,000 seeds. Stopping the zone does not reproduce it, since notarizations are then late too; the test delays only finalizations. |
| 17 | Block requests were spaced by a quarter of the timeout, so a longer timeout allowed no further attempt past withholding peers: 5.5 lost windows, and 3.6 with a square-root spacing and peers drawn by weight (mean of 8 seeds; the two changes were not measured apart). | The test for 11, after that spacing was introduced |
| 18 | The fix for 15 offered only the newest nullification. After restarts a light node can be the last holder of an older one, so it now offers all of them. | 3 of 100,000 seeds |
| 19 | A permanent stall: a power loss kept commits and dropped the head above them. Catch-up needs a head and block requests covered only blocks in memory, so a node whose vote was needed could not get the block. Such blocks are now served from the block log. | 1 of 100,000 seeds, which passes with the fix. The test has to drop the old finalize votes, which otherwise restore the head. |
| 20 | A leader may propose one window early, so a rejoined node skips its first window. It forgot that at its next restart, and could sign two proposals. The journal's floor now implies it. | Reading; reproduced by a test |
| 21 | A restarted node threw on an exposed sheet of the wrong size under its own key. | 1 of 12,000 seeds |
| 22 | The search for duplicate evidence was linear. With 512 double signers the run did not end in 400 s; with an index it took at most 154 s. | `large --light DOUBLE_VOTES` |

A fifth seed of the 100,000 failed through the checker: it weighed the honest nodes before a pending weight
change, and expected a proposal to pass without 67%. It now weighs them once the proposal is open.

## Most nodes faulty by count

With 540 of 600 nodes silent, commit gaps reached 36 s. The first guess was that resend intervals and timeouts push each
other up. The cause was elsewhere. Duties are drawn by capped weight, so about 60% of the collectors and relays are
faulty, and every honest vote is needed. A zone without an honest collector resends its votes in vain, because the other
zones have their certificate and resend nothing.

200 nodes, 161 to 184 of them faulty, a proposal every 300 ms for 30 s, no CPU costs, seeds 1 to 4:

| Change | Longest commit gap, silent | Longest commit gap, withholding relays |
| --- | --- | --- |
| None | 11.8, 0.9, 1.4, 2.1 s | 3.9, 3.2, 3.2, 3.4 s |
| Backup relays inside the smallest quorum; the most recently heard node as the fallback relay | 4.8, 1.4, 2.8, 2.0 s | 0.9, 0.5, 0.9, 0.9 s |
| Also: every collector sends its certificate to that quorum | 0.8, 0.5, 1.1, 0.6 s | Not run |

At 600 nodes (506 to 539 faulty, seeds 1 to 3), the longest gaps fell from 2.1, 4.9 and 2.1 s to 1.1, 1.1 and 0.5 s with silent
nodes, and from 3.2, 4.7 and 5.3 s to 0.3, 2.0 and 0.7 s with withholding relays. That comparison includes other changes to the relays.

Not built: starting every vote with backup collectors after one failure, which loads the heaviest nodes just when the
cluster is overloaded, and replacing relays on complaints, which each new leader would have to learn again.

## A stalling leader, and an idle cluster that writes

A leader that proposes an empty block every 350 ms keeps its whole window. Ending it on one node's complaint would let
a node of weight 1 cut off honest leaders under load, and a bound on the mean view time only makes the leader stall faster.
Neither was built. Evidence is different: any node can verify it, and there is little of it. So a holder sends overdue
evidence to all nodes, and they replace a leader that still omits it.

An idle leader yields on one node's nullify vote, because that is how a node that cannot reach it gets served. A rate limit
per node was not built: the same node can force blocks with rejoin records, and its member with proposals.

## Test expectations that were relaxed, and restored

A separate review found seven expectations that had been weakened after a failure. Each is strict again.

| Test | What restoring it took |
| --- | --- |
| The excuse for a rolled-back node | It now covers only what no answering peer and no committed block exposed. Exposed sheets bind the node, which waits up to 6 s for all answers before it makes a new choice on an earlier batch. |
| `DeepForkTest` | Detection across epochs ([fork-detection.md](fork-detection.md)). It now requires both sides to halt. |
| The wrong-clock test | A node follows block time after an empty block. The cluster must become idle while the clock is still wrong. |
| The slow-network test: at most 5 lost windows in each of 8 seeds | The timeout doubles after a repeated failure. Over 24 seeds the mean fell from 4.4 to 3.8, but the test failed again after an unrelated change. A follower now also raises its timeout if it missed the leader's nullify vote: a mean of 3.4 over 48 seeds. Seed 24 counts 7, because the counter includes every nullification of one window. |
| The backlog test, with CPU costs | A resumed node signed and sent 988 obsolete votes, and now 37. It also sent sheets faster than the leader took them (1,978 messages for 759 sheets), and the lost ones caused a nullification. It now keeps 48 in flight. |
| `RandomScenarioTest.hashTraces` with 7 seeds | Nothing |
| Lost ballots in the fault tests | A check of its own ([fault-testing.md](fault-testing.md)) |

## Sweeps

An earlier version ran 100,000 seeds without a safety violation; defects 18 and 19 came from them. Random runs never have
the load at which leaders check their inputs after proposing, so `--defer-checks` lowers that threshold in a private class
loader. docs/internals/simulation.md has the latest sweep.

## Replica settings under the cost model

600 nodes of the reference weight table, 3,000 proposals/s for 2.5 s, relays, one seed each. Latency in ms, as
p50 / p99. The default at the time was a block every 62 ms and a pipeline depth of 4.

| Setting | Unanimous | Blocs | Independent |
| --- | --- | --- | --- |
| Default | 253 / 385 | 423 / 802 | 549 / 1,046 |
| A block every 40 ms | 333 / 578 | | |
| A block every 100 ms | 286 / 360 | 357 / 505 | 352 / 450 |
| Pipeline depth 1 | 277 / 350 | 345 / 425 | 377 / 466 |
| A batch every 125 ms (blocs) or 180 ms (independent) | | 362 / 576 | 372 / 650 |
| Ballot groups of 40 or more | | 431 / 823 | |
| Votes all-to-all among the heaviest nodes | 510 / 1,738 | | |
| Votes to the leader | 2,349 / 5% unanswered | | |
| Blocks sent directly | 5,206 / 7% unanswered | | |
| Default, and the leader pauses after 0.8 s | 431 / 1,160 | | |

The expectation was that more blocks per second lower the latency. They raise it once sheets differ. The likely
cause is the busiest core, which is 87 to 92% occupied in those runs, so that every added block adds queueing.

These runs predate the changes to the leader's load, and the present defaults. docs/internals/simulation.md has current figures.
