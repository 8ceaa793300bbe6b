# A heavy node could have only faulty gossip sources for a whole epoch

**Found by** a model-run pass of the scripted simulations under rules version 3.

**Symptom.** 135 silent nodes had 32% of the weight, so all 15 honest votes were needed. One honest node got neither the first block of a window nor an
announcement. It fetched the block 50 ms after it had nullified, the window ran to its limit, and a decision took over 3 s. Seen in the simulator only.

**Cause.** Sources were drawn by weight capped at 1%. The fault bound does not hold for capped weights: here the faulty nodes had 69% of them.

**Fix.** A node above the cap draws its global sources by full weight. The eight of a heavy node are then all faulty with a probability of about 3^-8, where it was
about 5% here. Lighter nodes keep the capped draw, and still fall back on fetching after the leader's heartbeat.

**Test.** `SustainedFaultTest.decisionsStayFastWhileMostNodesAreFaulty` for `SILENT`, unchanged, failed without the fix.

**Cost.** The heaviest nodes get a few more listeners; fewer than 100 nodes can be above the cap. Releases derive different graphs, so during a rolling upgrade
such a node ignores some global announcements of the other release. Its sources in its zone stay the same.
