# A node did not catch up over a round trip above 8 s

**Found by** a model-run review of [the fix for slow links](slow-links.md), and reproduced in the simulator.

**Symptom.** One of 64 nodes had not fetched 150 blocks after two minutes. Among four nodes it did, probably because a late reply matched a later request to the same peer.

**Cause.** A request expired after at most 8 s, although blocks commit up to a one-way delay of 5 s.

**Fix.** The limit is 12 s.

**Test.** Both cases of `SlowNetworkTest.aNodeCatchesUpOverTheLongestSupportedRoundTrip` failed without the fix.

**Cost.** A slow peer can hold up a node that is only a little behind for 4 s longer.

**The handshake's 20 s is not a cause.** On real processes without this fix, behind proxies with a one-way delay of 4.8 s, a restarted node had all three connections
after 20 s, and had caught up after 70 s. That is one run.

That node made 13 handshakes in those 70 s, which led to the [timeouts of connections and peer requests](timeouts-below-round-trip.md).
