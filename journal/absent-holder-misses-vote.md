# A short restart, a pause or a partition hid a double vote

**Found by** an independent model-run test of the evidence fixes, on real processes. The only holder of a vote for a final block was down for 22 s while another node got its rival,
and no offense entry followed. The pause and the partition were a known issue.

**Cause.** Nobody forwards a vote that agrees with the chain, so its rival must reach the holder. The rival's last broadcast comes after 20 s, but a started peer got only votes
older than 30 s. A second start within 30 s got none, and neither did a peer that came back without a start.

**Fix.** `VoteResends` sends every forwarded vote to a peer that has started or lost its connection, once it is connected. A rate limit postpones a resend and drops none.
A connection that survives a pause or a partition delivers what was written to it, and the transport closes or [replaces](replaced-connection-loses-vote.md) any other.

**Tests.** Seen failing without the fix, in `DurableClaimTest`: `aVoteReachesTheRestartedHolderOfARivalThatAgreesWithTheChain` with 23 s, and both cases of
`aVoteReachesThePartitionedHolderOfARivalThatAgreesWithTheChain`. The latter replaces a `knownIssue` test whose partition of 90 s closed no connection.

**Cost.** Up to about 4,096 votes in 500 ms, over all peers. A receiver verifies only those that prove an offense, unless it is an aggregator or the sender signed them. Not measured.

## Full queues

Nothing acknowledges a vote, so one was still missed if a full queue dropped every copy on connections that stayed open. The transport now reports a drop once, when that peer's queue has drained,
and the same resend follows. An acknowledgment would change the protocol, and a resend after each drop would add to the overload; both were rejected on paper.

`PeerTransportTest.reportsDroppedFramesOnceTheirQueueHasDrained` failed without the report. `DurableClaimTest.aVoteReachesItsRivalOnceTheQueuesThatDroppedEveryCopyHaveDrained` covers the resend.
A receiver whose own inbound backlog overflows drops frames without a report to their sender.
