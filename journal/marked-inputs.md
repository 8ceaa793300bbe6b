# In a backlog, a leader owes each node its oldest inputs and its share

**Found by** model-run tests on 600 one-core nodes. After a partition, an overload or a power loss of 9 s, honest leaders replaced each other every 5 s for up to two minutes. The power loss left
5,429 proposals without a receipt, on machines that could decide three times the peak.

## Cause

Any node could end a term over an input's *age*, which an honest leader cannot bound in a backlog. Inputs keep their age across terms, so each successor was objected to when its 5 s of grace ended, and
each change enlarged the backlog. [Two](leader-terms.md#objections-after-an-overload) [rounds](overload.md) of exceptions had only moved the threshold. Four smaller causes fed the loop:

| Cause | Effect |
| --- | --- |
| A leader ranks records by class, then by age times weight, and weights span 1 to 9,000 | A light node's late record waited until the pool dropped it |
| Nodes objected over proposals that they had not sent yet | The leader could do nothing about those |
| No commit renewed a term while a node held an escalated input | Gaps of 400 ms cause escalations, so a slow but working leader ran out of time |
| Blocks that only write expiries renewed no term | A mass expiry after an outage ended one term after another |

## Showing it on one machine

The simulator had hidden the loop, because its clients gave up at the first refusal, and so no backlog outlived its cause. With clients that repeat a refused proposal each second it appears at once. The runs below have
40 nodes with relays and weights from 1 to 9,000, cores at 30%, a new leader at 60% of that for its first 4 s, and 1,000 proposals a second. Each is one seed, and counts from the end of the fault.

| Fault | Terms ended by objections in 32 s, before; after | Changes of leader | Unopened proposals after 32 s |
| --- | --- | --- | --- |
| No messages for 12 s, delayed votes | 4; 0 | 16; 5 | 7,427, and rising; 397, the usual number |
| Three times the rate for 12 s, delayed votes | 4; 0 | 7; 0 | 8,755; 2,006 |
| No messages for 12 s, independent votes | 2; 1 | 3; 1 | Drained after 14 s; after 12 s |
| A third of the nodes cut off for 20 s, independent votes | 0; not run | 0 | Drained after 6 s |

Four of the five changes in the first row skip leaders whose heartbeats the outage had dropped, within 0.4 s. The fifth was the comparison of paces, [below](#what-else-changed). The one objection of the third row is against the leader of the outage itself. The partition did not show the loop at this size.

## Decision

| Rule | Why an honest leader meets it at any load | What it leaves a faulty one |
| --- | --- | --- |
| After 0.6 s a node *marks* its oldest proposal and its oldest record. A leader gives marks every second turn. | There are two per node | Nothing: a marked input has the old bounds |
| The age of any other input counts as before, unless a backlog drains at half of the usual byte rate or more, **and** the node gets its share, in order | Half of a block's turns go to members equally, and prompt records go by weight | Under a feigned backlog it can hold a node to its part of half of what equal turns give the member |
| Only proposals that are in flight count | | Nothing, since older ones are in flight |
| Escalations block no renewal, and queued work renews a term | | Nothing: the holder of an omitted input objects |

A mark is an `InputEscalation` that goes to the leader alone, so the peer protocol is unchanged. A leader of release 0.4.0 admits it like any escalation, without the priority.

The share of a member needs no knowledge of the others' queues. Equal turns fill at least half of a block. So if every member's rate is capped at that of a member which still waits, at least half of the total
remains. `BlockShares` requires a quarter.

**Each rule by itself.** In the overload above, with the smaller fixes in place, marks alone and shares alone each prevented every objection, and left 3,304 and 1,809 proposals unopened. So 40 nodes do not tell them apart. Both stay,
because each closes what the other leaves to a faulty leader, as the table below shows.

**The price.** The earlier manual bounded the wait of *every* input in a backlog. No honest leader can keep that bound, which was the bug. It now holds for each node's oldest proposal and record, and for every input of an owner below its share.
Before, a leader that feigned a backlog could already hold a member's node to about 21 proposals a second, because the node refused the rest.

| Other option | Why not |
| --- | --- |
| Marks alone, as in Prime | A leader could serve only marks, one proposal per node in 1.9 s. `aLeaderThatTakesOnlyTheMarkedProposalsOfAMemberLosesItsTerm` covers that. |
| Shares alone, or objections only over overtaken inputs | A leader could omit one proposal of a member whose others it takes. And an honest leader does starve light nodes' records. |
| A minimum tenure that doubles | Faulty nodes could raise it for a censor. Not built. |
| Every second record turn by age, without marks | Late records would take half of a saturated leader's time, and it bounds no wait. Not built. |

## What else changed

- A new leader compared its pace with that of the skipped windows before it, and left after its first blocks. It now assumes a backlog if the last block is over 1.5 s old.
- A successor in an overload was taken for silent when it had no block 400 ms after an escalation, although it sent heartbeats. In a backlog it now has its term's time. With four forced changes in an overload, that
  had cost three further windows, and now costs one, in which the leader was really silent. A faulty leader gains 1.1 s by it.
- The rates of a backlog follow block times, so a node that has replayed the chain does not take its replay for the usual rate.
- A member's backlog resent nothing while any of its proposals opened, and marks would have kept that true for ever. It now resends what a later proposal has overtaken.

## What failed

- **A share per member.** A model-run test on real processes broke the first version. A faulty leader served a member's large values through one node, and took only the marks of another: 23 of 60 proposals missed a deadline of 30 s, where release 0.4.0
  ended the term after 1.6 s. We had also dropped the limit of 5 s for a flooding member, and one of our tests required the hole. The share is now that of the node's own proposals, times the member's nodes. A leader could still fill that share with later
  proposals, so a proposal is not excused once twice as many as were in flight have opened. `aLeaderThatThrottlesOneNodeOfAServedMemberLosesItsTerm` and `aLeaderThatTakesLaterProposalsOfANodeFirstLosesItsTerm` failed before.
  A member that floods through many more nodes than it owns can again end a term after 5 s.
- **That share without a backlog.** A second model-run test broke the repair: idle nodes counted too, so a leader held a member with 11 nodes to 4 large proposals a second, and 18 of 100 missed their deadline. The estimate now stops at the member's real rate,
  and a share excuses nothing unless a backlog drains. Both cases of `aLeaderThatThrottlesAMemberWithManyNodesLosesItsTerm` failed before.
- **Counting only proposals in flight for escalations too.** Hundreds of late proposals then hid a timely one from an idle cluster, which an existing test showed.
- **Forgiving the leader the time in which a node was cut off.** The test passed without that change, probably because a node that skips windows starts the term's clock again. We kept only the test.
- **Two planted faults were caught by luck**, at seeds 125 and 497 of 500, and the change moved the first out of reach. Both now have a scripted scenario, which also runs without the planted fault.

## Tests

`BacklogRecoveryTest`, `BacklogTermTest.oldProposalsEndATermOnlyFarBelowTheUsualRate`, `aMassExpiryEndsNoTerm` and `aSuccessorInABacklogHasItsTermsTimeForItsFirstBlock` failed without the fix, and the expected failure of `OverloadRecoveryTest` passes.
The other cases of `BacklogTermTest` hold the bounds on a faulty leader. The censors of `LeaderTermTest` now drop marks too, since a mark would otherwise deliver the omitted input. Their limits are unchanged.
