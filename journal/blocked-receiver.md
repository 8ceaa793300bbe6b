# A node that could not send kept its clients' proposals

**Found by** `every_ballot` on 48 nodes ([find 14](final-check-0.4.0.md#after-the-change-to-backlog-detection)). A proposal opened 946 ms before its deadline of 10 s, and
expired without two nodes' ballots. Our first guess was an error of the checker. The product was at fault.

## Cause

The promise holds given the margin: a ballot must be cast 5 s before the deadline. No ballot precedes the opening, so the two nodes lost nothing that was promised. Why they needed over 946 ms is unknown,
since the run's data is gone. A partition had ended 1.5 s earlier. The defect is that the proposal opened so late.

A node whose outbound traffic is held still receives and commits every block, and its peers close their connections only after 30 s. Nothing told a client to leave it:

| Signal | Why it was absent |
| --- | --- |
| The node is silent or behind, or its acceptance is late | It answered at once, with the newest ledger size |
| The node is not ready | Each recent commit counted as contact with a quorum, so a pong never started a read barrier |
| The receipt is overdue | Hedges have 2% of the proposals, and slow votes use them up |

The scenario `blocked_receiver` reproduces it on four nodes, at 40 proposals a second by rule and 20 by webhook. The client moved about a tenth of the blocked node's proposals. The others opened after the
partition, and one expired with the same violation as on 48 nodes.

## Fix

Only a commit with the node's own ballot now counts as contact with a quorum. After 2 s without one, a pong starts a barrier, which fails after 2.5 s. The client then moves what its failover budget
allows, and the rest 2 s later. A nullification postpones the barrier only while nothing commits.

| Partition | Slowest unanimous proposal, before | After |
| --- | --- | --- |
| 15 s | 13.3 s | 8.3 s; 5.5 s |
| 20 s | 19.6 s | 6.0 s |

The time counts from the last of the node's ballots that a block records, which was 1.4 s after the cut in one run. The slowest run was not traced. It was near the scenario's first limit of 9 s, so the limit became 12 s, and the
partition 20 s. A first run, with seven cold nodes on three cores, was overloaded and showed nothing.

| Other option, not built | Why not |
| --- | --- |
| Not ready while an accepted proposal has waited 1 s | Every node of an overload would be. A copy that opens through another node would also make it ready again |
| Hedge each proposal before its deadline, without a budget | It doubles the load of slow votes, and the client cannot tell an unopened proposal from an open one |
| The same 2 s at 600 nodes | Barriers are spaced by 15 ms per node, because they [can prolong a stall](barrier-congestion.md). So detection takes 11.5 s there, by arithmetic |

**Cost.** A node that has a stream and records no ballot runs a barrier as often as an idle one. Not measured.

## The checker

Measuring the margin from the opening, as the check of each ballot does, would have hidden this defect. `ExpiryCheck` still measures it from the submission. The history now has each delivery to a node, and each
node's partitions. The time until a node without a recorded fault held the proposal is excused, if it is at most 7 s and the proposal opened within the margin. A slower failover excuses nothing.

**Tests.** `ReadinessTest.aCommitWithoutItsOwnBallotLeavesANodeWithoutAQuorumUnready` and `blocked_receiver` failed without the fix. `HistoryCheckerTest.excusesALateOpeningOnlyByAFaultOfTheReceivingNode`
has ten histories with a violation and two without.

## The same time at any size

The barriers' spacing of 15 ms per node protects a stalled chain, in which every node would run one. It made the detection take 11.5 s at 600 nodes. While the chain commits, a node that holds proposals and records no ballot for 2 s is one
of few, so it now waits 2 s at any size. So does a node whose last barrier failed, which stayed unready for up to 9 s before. Nodes that vote only by hand and receive proposals run up to 4.5 times as many barriers at 600 nodes.
`ReadinessTest.onlyAStallSpacesTheBarriersOfANodeWithProposalsByTheNodeCount` checks the intervals; the change has not run on 600 nodes.
