# A ready node stores a vote that it cannot sign yet (not changed)

**Found by** a model-run review of the code: after repeated losses of its journal, a node is ready and accepts manual votes that it does not sign.

**Reproduced** in the simulator with a policy's choice, under rules version 2, with the epoch requests used up:
`WipedVoterTest.aNodeWithoutAnEpochRequestVotesOnNewProposalsAndKeepsItsChoiceForTheNextBoundary`. It was not run with real processes. Under version 3 the node must also have used its reserve.

**Result.** The node votes on new proposals, so it is rightly ready. Its choice on an earlier proposal is kept, and counts after the next boundary. This is the
[limit on epoch requests](epoch-requests-used-up.md): a deadline within that day can pass first. Refusing the vote would lose it also when a boundary comes in time.
The acknowledgment does not show the wait. The manual now states it, and that a weight change ends it.
