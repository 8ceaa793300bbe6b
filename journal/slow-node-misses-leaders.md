# The inputs of a node behind a slow link missed each leader

**Found by** an independent model-run test of slow links. With a one-way delay of 2 s for 5 of 24 nodes, under load, 6 of 8 proposals that needed one of them expired.

**Cause.** A node sent its inputs to the leaders of the window that it saw. If its round trip exceeded a window, they had left that window when the inputs
arrived, and each resend was as stale. The simulator shows it when both directions have the delay.

**Fix.** `LeaderTargets` includes the leaders of the windows in which an input will arrive: the node counts the latest windows that fit in its measured round trip.
That serves sets, late records and all submissions. Such a node bypasses its relays, and does not merge its unrecorded sets, since most of them are already in blocks that it has yet to see.
Ballots that miss two consecutive windows start a measurement. Forwarding by past leaders was not tried: they would answer for the signatures and bytes of others.

**Test.** `SlowLinkTest`; each case was seen failing without its part of the fix. With 49 nodes, 2 of 12 proposals passed before it.
In each of two reruns with real processes all 16 proposals passed. The slowest receipts took 13 s and 9.5 s. The machine was overloaded, and each run reached under 300 entries.

**Cost.** Such a node sends each input to up to four leaders. Nodes with a round trip under 0.8 s send as before. No protocol changed.

**Limit.** A new delay takes a few windows and one round trip to be measured.
