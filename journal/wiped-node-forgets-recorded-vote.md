# A wiped node forgets its recorded vote over a restart and a boundary

**Found by** an independent model-run check of client histories. A node votes yes, and a block records it. The node loses its disk, rejoins, and is down while a weight change ends the epoch.
After its start it stays blank, the proposal lacks its weight, and a manual no is accepted and counted. A node that runs at the boundary signs its yes again.

**Probable cause**, from the two cases of the test; it was not traced. A boundary empties the tallies, and each node signs its choices again. A wiped node has the earlier choice only from the tally, in memory.
Its new journal lacks it, and a node that replays the boundary does not carry it over.

**Why it is open.** The signer journals no choice on a batch that its journal does not cover, so a fix needs either a new journal record or a search of the chain for every carried batch before the policy sees it.
Neither was tried. Ballots that do not name their epoch remove the cause.

**Test.** `WipedVoterTest.knownIssueAWipedNodeThatIsDownAtABoundaryForgetsItsRecordedVote`, whose other case is the control.

## Under rules version 4

The tally keeps the vote across a boundary, so the node has nothing to remember. Both cases of `WipedVoterTest.aWipedNodeKeepsItsRecordedVoteAcrossABoundary` pass,
and failed with a planted boundary that empties the tallies.
