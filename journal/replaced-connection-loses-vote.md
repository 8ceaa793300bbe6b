# A silent partition of under 30 s hid a double vote

**Found by** a model-run review of [the resends](absent-holder-misses-vote.md), and reproduced in the simulator.

**Cause.** A vote's last broadcast comes after 20 s. If a proxy discards those bytes and the peer dials again before this end's timeout, the new connection replaces an open one.
The transport reported no loss, so nothing was resent. A resend also omitted proposals, so two for one skipped view never met if their holders were cut off for 30 s.

**Fix.** The transport reports a replacement, which schedules a resend. Unlike a loss, it does not count as the peer's declining its window. A resend includes proposals, after all other votes.

**Tests.** Seen failing without the fix, in `DurableClaimTest`: `aVoteReachesTheHolderOfItsRivalAfterASilentPartition` with replaced connections, and
`proposalsForASkippedViewMeetAfterAPartitionOfTheirHolders` with two later windows. `ReconnectionTest.reportsTheReplacementOfAConnectionThatOnlyThePeerHasClosed` covers the transport.
On real processes, a scripted peer that replaced its connections got a forwarded proposal again from all three nodes within 3 s.

**Cost.** More resends, within the same rate limits. Not measured.
