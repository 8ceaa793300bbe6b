# A leader keeps its term while no node objects

## Problem

Every leader stopped after 32 views or 1.5 s ([window-clock.md](window-clock.md)). A change of leader drains the pipeline, and moves all unrecorded inputs to a node that has
rarely led. [leader-handoff.md](leader-handoff.md) made it as cheap as the voting rules allow. One run on 600 nodes at `99527ed3` still showed:

| Votes | Time between blocks, p50 | At a change of leader, p50; longest | Share of the time in changes |
| --- | --- | --- | --- |
| Unanimous | 79 ms | 136; 195 ms | 9% |
| Delayed | 145 ms | 318; 773 ms | 19% |

Anything above 1% of the time is in the p99. So changes must become about twenty times rarer, and the bound on a censoring leader must stay.

## How a leader stays

| Option | Verdict |
| --- | --- |
| Longer windows | The length is part of the signing rules, of evidence and of stored headers. A node that nullifies alone would also lose its vote for minutes |
| A fixed number of windows per leader | An absent leader costs one round of nullify votes for each, since the rules for a restart forbid voting ahead |
| The leader continues if its window's last view is notarized | That view can be nullified too. Two leaders then split the votes, and a faulty one voids its successor |
| **The leader continues if one of the last 8 views is finalized** | Chosen. That finalization and a nullification of an earlier view exclude each other |

No signing or voting rule changes: a leader could always propose one window early, and safety never needed agreement on the leader. The finalization
usually exists before the window's last block is built, so the pipeline stays full. A leader that fails in those 8 views costs a second round of nullify votes. One that plans its end
stops before them.

## Who follows it

The first design kept the draw by window number. It has a fatal flaw: a faulty leader can run through windows with small blocks, and stop before one that a faulty node leads. It then never
loses the lead.

| Option | Verdict |
| --- | --- |
| No continuation for some seconds after an objection | The adversary still picks the longest runs of faulty windows. By arithmetic, 9% would cause a p99 above 4 s |
| Draw by the window at which the term began | Its predecessor chose that, so the choice only moves one term ahead |
| Draw by block time | Its leader chooses among two or three slots, and nodes must agree on the block |
| A term number in the header | Needs a rules version |
| **A continued window consumes no draw** | Chosen. The order of leaders is the same as without terms |

The count of continued windows follows from the committed headers. A restarted node reads one block per window, so the count starts again every 256 windows, where the term ends too. A node
without that history can only guess the successors, so it follows the first node that proposes in a new term. After 8 windows without a commit, all nodes draw by window number again, so such nodes cannot stop the chain.

Honest nodes can now expect different leaders for a while. A validly signed block of another leader therefore no longer makes its sender ignored, and neither does a part under another key.

## When it must go

Rules that tell a censor from an overloaded leader had failed before. An objection needs no such rule, because nobody checks it: it only restores the old limit of 1.5 s. A node objects
when an input that a block could hold has waited 1.25 s. It judges by blocks that it has executed, so a lagging node does not object, and by its monotonic clock, so block times do not matter. A node that is
itself slow, or whose replica is busy half of the time, waits twice as long: it also reads certificates late, and a new leader does not relieve an overload.

Admission control needs two more rules. A flooding member's proposals wait a second by design: on 600 nodes, its three nodes ended 13 terms in 25 s, for a p99 of 732 ms. A proposal
therefore counts only after 5 s if its member got 500 a second in the last 8 blocks, which is what an honest leader gives any backlog. And a node refuses proposals once they wait a second, which could hide
a leader that throttles a member, so it objects after half the time while it refuses.

In a cluster with relays the leader hears it first, and all nodes 300 ms later, or 800 in a backlog. Otherwise an overloaded leader would cause 360,000 messages per term at 600 nodes.

| Faulty behavior | Before | Now |
| --- | --- | --- |
| A leader commits nothing, or only empty blocks | 1.9 s | The same |
| A leader omits one node's input | 1.9 s | 1.7 s after the input, and 2.1 s with relays |
| Any node objects to every term | | The old behavior |
| A leader delays every input by 0.6 to 1.25 s | 1.9 s per window of its own | About 12 s |
| It feigns a backlog, and delays inputs by 1.25 to 5 s | The same | About 12 s, or a quarter of its term |
| It delays inputs by less than 0.6 s, or 1.25 s in a feigned backlog | The same | **Until its cycle ends** |

The last row is the price (`knownIssueALeaderThatDelaysEveryInputALittleKeepsItsTerm`). Faulty nodes can also end the honest terms early, and so lead most of the time. A leader that delayed
all by 1.05 s made a simulated decision take 2.3 s, which is then the median too, and busy nodes tolerate twice as much. For the two rows above it, a node sums the time in which its inputs are slow, and
objects at 10 s.

| Further bound | Why not |
| --- | --- |
| Lower thresholds | Honest leaders of 600 nodes exceed them under delayed votes, and each change adds to the backlog |
| A node that is served slowly nullifies without objecting, so that it takes a third of the weight | Nodes below that third lose their votes in every window, just when the quorum is slow |
| A limit on a term that grows with the earlier terms | It bounds the faulty share at half at best |
| A backlog that a leader cannot feign | It chooses the size, the time and the delivery of its blocks, so every local signal is its own |

Each of these was rejected by reasoning. The manual states the bounds instead, since only a run on 600 nodes could show that a tighter rule causes no chain of objections.

## On 600 nodes

One run each, on different clusters and with other changes between them, so only the changes of leader are this design's own result. The second build is `3a5f1d55`, with 70 ms blocks.

| Votes | Changes of leader, before; after | Their share of the time | p99 between blocks, ms | p50; p99 of a decision, ms |
| --- | --- | --- | --- | --- |
| Unanimous, on new nodes | 18; 0 | 10%; 0 | 154; 116 | |
| Delayed, 105 s | 58; 2 | 19%; 1% | 325; 252 | 716; 1,911 before, 485; 1,093 after |

A killed leader still cost 235 to 335 ms between block times: about 100 ms until its connections closed, 50 for the nullification, and up to 70 until the successor had inputs. Its first block then took 76 to 127 ms.

Not built: a preference for the central region, which would save about 20 ms twice per decision. A node knows only its own round trips, and so cannot tell whether another region is more central.

## What failed

- **Every commit renewed the term.** A leader that proposed empty blocks then kept an idle cluster writing. The simulator found that.
- **A block in a renewal view, followed by one of the same leader, counted as a continuation.** A leader with two draws in a row whose last views were notarized but not finalized then got
  the second draw again and again, and halted all inputs (seed 11027967). We had seen the ambiguity, and wrongly thought that it allowed one repeat. The draw is now consumed whenever it explains the leader.
- **Two ways to keep a node from objecting**, found by reading. A node stayed silent while it held the leader's nullify vote, which a leader could send to it alone in every window. And a
  fence, which is repeated each second, never became old enough.
- **One threshold under every load.** On 600 nodes with delayed votes (`31e20bc7`), one objection ended a term of 88 s. The change took up to 1.1 s, since slow nodes declined, and left a backlog. Every
  successor then got an objection after 1.25 s, changes took 23 to 44% of the time, and the ledger made 4 blocks a second until the run ended. A node now waits 5 s, in a term of that age, after
  large blocks were over a timeout old at their commit. A faulty leader can feign that, and so omit an input for 6 s.
- **A successor's parts were accepted at any time.** It could occupy the views into which the term was continued. Nodes now take them once the term is ending.
- **A node that jumped ahead by a notarization** took itself for the leader, by the plain draw, and nullified. It now waits for a block of the term.
- **Ending a contested term by time alone** put its end into the last 8 views at 45 ms per block. The simulated gap was 85 to 113 ms, against at most 80.

## Objections after an overload

On 600 nodes with delayed votes, 20 s at 9,000 proposals a second were followed by 20 s at 3,000, in which the ledger did not recover. Terms lasted 1.5 to 2 s, up to 550 nodes objected to each, and a
handover took 660 ms. There were 3 blocks and 1,100 records a second, against the usual 9 and 3,200, while the followers were 39% idle.

A backlog was recognized only by commits that came 400 ms after their blocks' times. Here the new leader was the bottleneck: its blocks were far apart, and the idle followers committed each in 300 ms. So
nodes objected after 1.25 s, over inputs that the leader had inherited, and no leader stayed long enough to warm up.

Two nodes had logged nearly every block. Replaying their commit times, with every block taken as large, gives the share of the time in which they saw a backlog:

| Lateness of a leader's first block counts from | Delayed votes, steady | Overload | After the overload |
| --- | --- | --- | --- |
| Its own time | 0; 16% | 78; 80% | 17; 49% |
| Its parent's time | 0; 16% | 88; 89% | 96; 100% |

The simulator shows the loop with 16 nodes at 40% of a core, 1,400 proposals a second, and three times that for 4 s. It needs a model of cold code: a new leader starts at 60% of its speed, and reaches all of
it in 4 s. That model is a guess. Without it, the old rule recovered in 3 s. With cores at 20 to 25%, 600 to 700 a second were already an overload. A first `OverloadRecoveryTest`, with 1 s of load before the
overload and no supermajority proposals, also passed under the old rule, so the loop needs a cluster near its capacity.

| Rule | From 8 to 16 s after the overload: changes of leader | Blocks a second | With a warm-up of 7 s, 2 seeds |
| --- | --- | --- | --- |
| Old, 3 seeds | 4, 5, 5 | 5.4, 5.6, 5.0 | Not run |
| The first block's lateness counts from its parent, 2 seeds | 0, 0; 1 and 2 in the 8 s before | 16, 15 | No recovery: each term ends when the 5 s run out |
| **Overdue inputs also renew a backlog**, 3 seeds | 0, 0, 0; none in the 8 s before | 16.8, 17.5, 16.4 | 16 blocks a second after 13 s. One seed then lost its term of 13 s to objections, and fell back to 4 to 10 |

With a warm-up of 12 s neither new rule recovered in 32 s. The seconds before the overload have the same figures under all three rules. Both new rules only select the bounds of a backlog, which a faulty leader
could already feign. The price is that a leader that omits an input after a late change under load keeps its term for 5 s without feigning anything.

The first `aBacklogLastsWhileInputsAreOverdue` dropped a proposal for 3.5 s and failed under both rules: the resends back off, so it waited over 5 s, and the objection was right.

| Other option | Why not, by reasoning |
| --- | --- |
| A node sees a backlog if its own input was overdue when the term began | One objection ends a term, and a node whose inputs were younger would still object. All nodes see the gap in the chain |
| Every block's lateness counts from its parent | The steady state has 110 ms between blocks, which would bring it much closer to the 400 ms |
| Inherited inputs do not count at all | A faulty leader could omit them for its whole cycle |

Two limits slow the drain while blocks are rare. Neither was changed then. [A later run](overload.md) refuted the second:

- **Records.** Blocks held about 400, far below the 1,024 prompt ones that are allowed. The packer's 60 ms per block is the likely limit. By reading, a node's window of unrecorded records is no limit, since
  waiting choices share the next record.
- **Proposals.** The [opening window](fair-admission.md) does not grow at a few blocks a second, so a block opens 426 proposals, as the simulated ones did. 3,000 a second then need 7 blocks a second. A leader that does not reach
  that in 5 s still has proposals of that age, and loses its term.

## A finalization that the successor lacks

In seed 12000902 a term reached its time limit in the last 8 views. A faulty node completed a finalization of one of them, and sent it to all nodes but the successor. They nullified the void window, in which
the successor proposed after its wait of 200 ms (`LOST_WINDOW`). It led the next window, so it kept its turn.

| Option | Verdict |
| --- | --- |
| **The heavy nodes send their certificates to the successor once a window is void** | Chosen. The seed passes. It costs one message per heavy node and void window |
| A longer wait | The faulty node chooses the time, and every honest change in those views would pay |
| The successor leads the void window | A view can be notarized and nullified, so the predecessor could split the votes between two leaders |
| The successor always skips the window after a notarized renewal view | Closes the race, but draws would then follow notarizations, which the headers do not always show. Not built |

A finalization that is released within one message delay of the proposal still voids it (`knownIssueASuccessorThatLearnsOfAVoidWindowLateProposesInIt`). That costs one round of nullify votes.

## Two more races

Each failed one of 20,000 seeds. Neither fix changes a signing or voting rule.

| Seed | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| 14012903 | A successor lacked the nullification that starts its window. Nodes send it after half a timeout of *waiting*, but they had nothing outstanding, while their timeout for *silence* ran. It came 30 ms before they gave up, and the split votes stalled the window. | Half a timeout of silence sends it too | `LeaderChangeTest.aSilentLeaderGetsTheCertificateThatStartsItsWindowBeforeItsTimeout` |
| 15010864 | A renewal shifts every later draw, but only the leader of the very next window waited for its finalization. That window was skipped in 44 ms, and the next node proposed at once. | Every leader waits while the highest notarization is that of an unconfirmed renewal | `LeaderTermTest.theLeaderAfterTheSuccessorAwaitsAPendingRenewalToo` |

The first costs one message per node if a new leader of an idle cluster is silent for 200 ms. The second can delay a leader by up to 200 ms after a skipped window. Neither was measured on real nodes.

No new seed failed afterwards: 1,500 from 16000000 on `ec9628f6` with both fixes, 1,500 from 17000000 on `20dfdc6e`, and 1,500 from 18000000 with [the next fix](restored-votes-look-late.md) too.
At one failure in 20,000, that shows no gain, only the absence of a frequent new failure.

A faulty node can still release the finalization after that wait, so both `knownIssue` tests of the void window stay. The other options were rejected by reasoning:

| Option | Why not |
| --- | --- |
| A notarized renewal view always voids the next window | A notarization can be withheld like a finalization, so the race only moves |
| A leader hands over once its block lacks a notarization for a timeout and some node has nullified it | It would end a split vote early. But views take that long in an overload, where each change of leader adds to the backlog |

## Which node keeps the lead

A long term makes the choice of machine matter. A leader hands over after its next block if it has lost a quarter of the last 2 s. That now includes the kernel's steal time: nodes that had lost
half of their core led in the run above, and none declined as stalled, because the sleeping thread misses stalls under 20 ms. A loaded node also leaves the lead to others if its clients send
over eight times the mean share of the proposals, since their receipts would share the leader's core.
