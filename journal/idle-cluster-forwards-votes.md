# An idle cluster forwarded votes without end

**Found by** a model-run review, and a model-run test in which honest nodes still exchanged claims 140 s after many quick epochs. That run was not repeated; the simulator shows two causes.

**Causes.** Forwarding ended when a vote's window became old, which the last two windows never do.
And a forwarded vote reopened an epoch that its receiver had dropped, where it was new and was forwarded for 30 s. After a pause of 15 s, nodes reopened the epoch for each other in turn.

**Fix.** Forwarding ends 30 s after both the vote's arrival and its window's last certificate. A vote that arrives late for the previous window is therefore forwarded even if it agrees with the chain.
A node that had dropped an epoch does not forward other holders' votes; as an aggregator it broadcasts each once. Ignoring them was rejected on paper, since two holders' votes would then not meet.

**Tests.** Seen failing without the fix, in `DurableClaimTest`: `anIdleClusterStopsForwardingAVoteAndStillFindsItsRival`, and `nodesDoNotReopenAnOldEpochForEachOtherForever` with the pause.
Three real idle nodes last forwarded a vote after 31 s; those of `2ccc73b2` went on until the run ended after 75 s.

**Cost.** A vote of an epoch before the last 8 can get one broadcast per aggregator, not three.

## A node that timed out alone

Such a node cannot tell that from a lost quorum, so its retention clock stands still until the window ends. In an idle cluster it forwarded its votes every 10 s meanwhile.
Letting the clock run was rejected on paper: claims could then expire before they can leave.

The interval now doubles with each forward while that clock stands still, and is 10 s again as soon as it runs. A peer that returns meanwhile gets its [resend](absent-holder-misses-vote.md).
`DurableClaimTest.aNodeThatTimedOutAloneBacksOffUntilTheWindowEnds` sees 3 forwards in 700 s, and saw one every 10 s without the fix.
