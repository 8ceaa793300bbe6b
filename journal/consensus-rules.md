# Consensus rules: range nullify, pipelined votes, a fixed leader schedule

## Problem

The starting point was textbook Simplex with leader windows. At 600 nodes and a 500 ms goal, three of its
steps looked too expensive on paper. The numbers here are estimates from measured primitive costs (BLS sign
0.2 ms, aggregate check 1.4 ms, one-way delay up to 35 ms), not from runs.

## Nullify covers the rest of the window

| Option | Cost of one dead leader with a window of 32 views |
| --- | --- |
| One nullify vote per remaining view | Up to 32 signatures (6 ms) and 32 certificate checks (45 ms) on every node |
| Short windows of 4 views | A leader change every 250 ms, each with a gap of one round trip |
| **One vote for `v..windowEnd`** | One signature and one certificate |

Nodes can time out at different views, and different statements do not aggregate. A node therefore signs
again for its new current view if it learns of a later notarization. They converge because nobody can have
signed finalize above the highest notarization. The offense stays provable from two signatures.

A node that has nullified stops notarizing in that window. If it went on, 40% of the weight could have
nullified while notarizations continued, and nothing would become final until the window ended.

**Wrong first version.** The current view was to jump to the window after the highest nullification. Working
through a power cut showed a deadlock, and the model checker found the same one: nullifications are not
journaled, so one surviving certificate for window 5 pulls everyone past windows 3 and 4, whose certificates
are gone and for which nobody votes again. No first block can then be justified. Two fixes were considered:
journal the entry certificate with each nullify vote, or never skip a view that the node's own certificates
do not cover. The second needs no extra write and also guarantees that a leader holds its own
justification, so it was chosen.

## Voting before the parent is notarized

If a vote waits for the parent's notarization, one view takes a vote-to-certificate round trip (70 ms plus
about 20 ms of work), and any jitter queues up behind it. Accepting the node's own vote for the parent in
place of the certificate removes that wait inside a window. The safety argument is in docs/internals/consensus.md.

## Leader schedule

| Option | Verdict |
| --- | --- |
| Filter the schedule by the signers of recent finalized blocks | Nodes at different heights disagree about the leader exactly when the cluster is in trouble |
| **Fixed schedule, and upcoming leaders send heartbeats** | A silent leader costs one nullify round (about 60 ms), and nodes never disagree |

## Ending a window early

Rejoins and expiries need a leader change. Proposing empty blocks to the end of the window would write up to
96 blocks for one expiry. A header flag would need a new safety rule. Instead the leader broadcasts its own
nullify vote and the others follow, which needs no new rule and writes no block.

## The floor after a rejoin

A wiped node first journaled the start of the window after its rejoin as its floor. The model checker found
that this floor outlives the nullification that ended the rejoin's window: if all nodes then restart and one
of four stays down, the cluster is back in that window, and the wiped node's signer refuses the nullify vote
that it needs. The floor is now the view after the rejoin's finalization, and in a window that the floor
divides a node may sign nullify and nothing else.

## A ballot must not depend on an unverified block

Sheets are signed after a block is executed but before its signatures are checked, which takes 10 to 30 ms off
the critical path. That is harmless for the opening block itself: a sheet counts only if that block becomes
final. The first version, however, showed the policy the state of the *newest* block. A review found that a
faulty leader could follow an honest batch with a block of forged evidence, never to be finalized, and so
win yes votes on a ban. The policy now sees the opening block's state or the finalized state.

## Sheets after a rollback

A rolled-back node whose policy now decides differently could contradict a sheet that a peer held and the chain had not
recorded. Only a quorum had to answer its query, and later answers were dropped.

| Option | Verdict |
| --- | --- |
| No new ballot on any batch from before a restart | Manual votes with 30-day deadlines must survive restarts |
| Sheets name a restart count, and conflict only within one | A faulty node could change its vote without evidence |
| Nodes drop a signer's sheets when it rejoins | A faulty node could erase half of an offense |
| **Returned sheets bind; late answers count; new choices wait for all answers or 6 s** | Costs up to 6 s after a restart while another node is down |

A sheet that only a faulty or unreachable node holds still cannot be exposed.

## A clock past a deadline

One node with a fast clock saw an expiry as due, nullified, and the leader ended each window for it, forever. Serving
each node's nullify vote only once between commits failed the censorship test: that vote is also how a lone node unseats
two censoring leaders in a row. Now the empty block that follows four failed windows shows the node the others' time,
and it follows that time until the next block with content.
