# A node that was paused dropped its board's vote

**Found by** model-run tests of boards and of recorded histories. After a pause, a node stored the board's instructions and never cast the late ballots on 84 to 107 of 128 proposals.

**Cause.** A lagging replica asks the policy only about a page's open positions. The decided ones stayed in the state `NONE`, which also means "has a choice".
A vote loaded only pages that the index lacked, so it got `decided`, and the board's service did not repeat it. An operator's late vote got the same answer.

| Option | Verdict |
| --- | --- |
| The board's service repeats every refusal until the deadline | It leaves the operator's wrong answer, and repeats true refusals for 30 days |
| A further state, "not asked" | The replica does not say why it omits a position |
| **A vote on a position in `NONE` asks the replica and its journal** | Chosen. If they cannot tell, the result is `unavailable`, which is repeated. |

The page could also reach the end of its retention between the load and the vote, with the same result. The vote now renews the retention.
The board's service also starts over when the node becomes a voter, since it had refused the decisions before.

**Cost.** A vote on a position whose automatic choice is not yet recorded reads the journal once per page.

**Test.** `LateBallotsTest.aVoteIsAcceptedOnAPositionAboutWhichTheReplicaHasNotAsked`.
