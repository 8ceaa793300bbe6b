# Suspicions that follow from a rule, an operator's error or the fault bound

**Found by** independent model-run reviews of the journal and the manual. Each result is an argument, unless it names a run or a test. No product code changed.

## Suspected wrong answers

**An earlier effective time cancels a scheduled value.** The later decision overrides from its own time on, and every reader applies that one rule. If the latest time won
instead, recorded decisions would change their meaning, and an old decision would overrule a newer one. On real nodes, the dry run of April's price named July's under `cancels`.
A submission whose check fails is still sent, with a warning. `expected_version` keeps a proposal from cancelling a value that passed after its author looked.

**A boundary voids the ballots shortly before a deadline.** Refuted for running nodes that keep the margin of 5 s.
`DeadlineTest.aBallotWithTheMarginDecidesWheneverTheEpochEnds` submits a weight change at ten times around the deciding ballot, and the proposal passes each time.
It has no faulty leader. A node that voted and is down after the boundary does not count, since a ballot signs its epoch.

**A faulty node claims to vote, or to implement a rules version.** No check can tell that it will stop later. Neither claim enters a commit or a tally.

**A late ballot in a receipt is not shown to be in the chain.** The file claims only the signature, which it proves. Reordering records of disjoint signers changes no result.

## Outside the assumptions

| Case | Why it stays |
| --- | --- |
| Two processes use one key, and the first was paused | Peers cannot tell a paused process from a dead one. They must accept a restart, and the first can sign when it resumes, before any message reaches it. |
| `recover --new-ledger` after a lost volume | A node that reaches no holder of its signatures sees exactly what it sees in a new ledger. |
| A fork of different views names no offender | It needs over a third of faulty weight. A proof would need the nullifications of all past views. Storing them is possible, and was not built. |
| A torn sector damages synced journal lines | That breaks the assumption on disks. It is [reproduced, and fixed](torn-journal-sector.md). |

## Statements that stay weaker

| The stronger statement | Why it does not hold |
| --- | --- |
| All releases work together | It holds from `2ccc73b2` on, which `bin/upgrade-test` checks. Release 0.2.0 cannot learn the present peer protocol, so a node would have to keep the old one beside it. That is possible, and was not built. |
| A ballot never changes, also after a lost journal | Only a faulty node may hold the earlier ballot, so the node cannot learn it. It could only abstain from all open proposals, and those that need its weight would expire. |
| Every node recovers unaided | A lost journal [needs a quorum of others](limit-lost-journal.md). A corrupt `manual-votes.db` held the only copy of acknowledged votes, and a node that dropped it by itself could let its policy vote against them. |
| Nothing ever passed after its deadline | Blocks of rules version 1 are final, and their receipts must stay valid. It holds for all later versions. |
| An offense entry always follows within 10 s | Only a leader writes a block, and the schedule can draw any number of faulty leaders in a row. The other two doubts are gone: a claim is sent as soon as it qualifies, and [many offenders](many-offenders.md) take no longer. |
| Delays never affect safety, also after a rollback | A restored node whose only witness is slow sees what it sees after an ordinary restart with that witness down. It must vote in the second case, or one stopped node would halt the ledger after a power loss. |

## A fix without a test

`StreamSocketTest` now checks that a ping between the fragments of a WebSocket message keeps their bytes charged. It failed with that fix removed.

## Second review

A model-run review by another author read the arguments, and ran only the first case below. The others hold as reasoning, and four needed a correction.

| Argument | Correction |
| --- | --- |
| A torn sector | It said that the node rejoins, and that one sector per append would avoid the damage. A zeroed sector can drop synced lines unnoticed, and a scrambled sector of its own would still read as corruption. |
| A false claim of a rules version | It covers safety only. Members who count that claim can activate a version that too little honest weight implements. The ledger can then stop until those nodes are upgraded. |
| A boundary before a deadline | The test has four nodes and one small proposal. It does not refute the suspicion for a backlog, whose ballots all need new signatures. |
| An offense entry within 10 s | Faulty leaders are not the only exception: the README lists double votes that get no entry. |

The rows that say "was not built" describe missing work, and no impossibility.

## Under rules version 4

A recorded vote counts while its node is down after a boundary: `CastingTest.aBallotCountsAfterABoundaryWhileItsNodeIsDown`, which failed with a planted boundary that empties the tallies.

## Under rules version 4

Nodes store their nullifications, so a fork of different views names the nodes that finalized a view and also nullified it ([the table of votes](vote-table.md#nullifications)). Tests: `DeepForkTest.aStoredNullificationNamesTheSignersOfAFinalizationOfASkippedView` and `BlameCommandTest.aNullificationNamesTheSignersOfAForkOfDifferentViews`.
