# A faulty node used up the epoch requests

Found by an independent model-run review of the code, and reproduced in the simulator. It was not run with real processes.

**Symptom.** After a faulty node had requested three epochs, a node without its journal could not vote on the open proposals for a day. Those that needed it expired.

**Cause.** All nodes shared one token bucket. A boundary serves only the nodes that already wait, so a faulty node can spend each token just before it is needed.

**Fix**, in rules version 3. When the bucket is empty, a node uses a reserve of its own, once in 365 days. Such requests are 5 minutes apart. That starves no one, since
whoever takes the next turn serves all that wait. The two new state rows exist only once a reserve has been used.

**Tests.** Seen failing without the fix: `WipedVoterTest.aWipedNodeGetsAnEpochAfterAFaultyNodeHasUsedAllThatItCan`, and both tests of the reserve in `EpochRequestTest`.

**Cost.** Each faulty node can cause one more boundary a year, beyond the 368 of all together. Each boundary lengthens receipts, and voids the ballots of nodes that are down.

**Limit.** A node that loses its journal again within the year, while the bucket is empty again, still waits up to a day. The ledger cannot tell it from a faulty node that only
claims the loss, so any bound on boundaries refuses some honest request.
`WipedVoterTest.knownIssueANodeThatIsWipedAgainWaitsForTheSharedEpochRequests` shows it.

## Under rules version 4

A wiped node needs a fence and no epoch, and each voter has its own fence tokens. In `WipedVoterTest.aNodeVotesWithinSecondsOfEachWipeWhileAFaultyNodeFloodsFences`,
its vote decides within 5 s of each of six wipes. The test failed with two saved fences and one more per 5 minutes.
