# A webhook's answer was recorded after the operator's opposite vote

Found by an independent model-run test of voting. The chain held the operator's no and the webhook's later yes of one node.

**Cause.** A promised question outlives its batch in the index, so the manual vote did not end it.

**Fix.** An answer is cast only if the store holds no manual vote on the proposal.

**Test.** Seen failing without the fix: `WebhookTest.operatorsLateVoteStandsAgainstAPromisedAnswer`.

**Cost.** One lookup per answer on a node with a vote database.
