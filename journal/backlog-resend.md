# Backlogs made each new leader close honest connections

Found by independent model-run tests of ordering and of scale.

**Symptom.** With 20 or more nodes that held large proposals, each new leader exceeded its 48 MiB for incomplete frames and closed
connections. The senders took that for a failed leader, and sent everything to the next one.

**Cause.** Each node sent at least 32 proposals per member to each leader, whatever their size. The leader keeps 16 MiB in all.

**Fix.** Messages of at most 256 KiB ([oversized-submission.md](oversized-submission.md)) ended the closes on small clusters, but not the
waste. Beyond what blocks have recently taken of its members, a node now sends only its share of the leader's pool, and at least 64 KiB.

**Test.** `SubmissionQueueTest.sendsALeaderOnlyThisNodesShareOfABacklog`. Without the fix, a node of 32 sent 40 proposals in place of 5.

**Cost.** At 600 nodes, a burst above 64 KiB at one node starts over several blocks, while the measured rate grows.

**Limit.** A node always sends one proposal. By arithmetic, over 380 nodes that each hold one of 128 KiB at once still exceed the 48 MiB.
That was not run on real nodes; `InboundLimitsTest.knownIssueOneLargeProposalPerPeerClosesConnections` shows it on the transport.

**Later.** Each peer got a reserve of 224 KiB beside that total, for incomplete frames and for its backlog. `InboundLimitsTest.oneLargeProposalPerPeerClosesNoConnection` replaced that test, with 1,000 peers.
Pausing reads would have let one slow sender hold the memory while others wait. A larger total would have been available to a single faulty peer.

**Real processes.** 21 nodes at 100 Mbit/s opened 3,328 proposals of 45 KB in 68 and 73 s, at a steady rate and without a closed connection. The load average was about
160 on 32 cores. An earlier run on a loaded machine had not finished after 90 s. The original test measured under 39 s when the nodes submit one after another. By
arithmetic, the 13 senders' shares still take 0.8 s of each new leader's link. Smaller shares would limit the bursts of small clusters.
