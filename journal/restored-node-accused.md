# A restored honest node is accused (open)

**Found by** independent model-run tests of histories and of voting. A 2% node voted yes while the leader was paused, was restored from
an image, and then accepted a no. The leader resumed, and the ledger recorded `conflicting_ballots`.

**Cause.** After 6 s a started node makes new choices on earlier batches, although a silent peer may hold a lost ballot.

**Why it is open.** The restored node has the same disk and gets the same answers as after an ordinary restart while that peer is down. It must
vote in the second case, so it votes in the first. No rule of the node alone separates them. None of these was built:

| Option | Why not |
| --- | --- |
| Wait for all peers | One stopped light node would cost every restarted node its votes. |
| Vote only in a new epoch, as after a lost journal | All nodes together get three epochs and then one a day, so the fourth restart would lose its votes. |
| A rejoin excuses two ballots of one epoch | Any double vote could then be excused afterwards, and evidence would no longer verify by itself. |
| Tell a quorum of each choice before signing it | It would work, but adds a round trip and a message to most nodes for every set of ballots. |

**What changed.** Across epochs and in late records, a committed rejoin excuses a changed choice. A node that resumed had none, so it now commits one
before it makes a new choice on an earlier batch or signs a late record. That costs one block and one leader change, and only when such a choice is due.

**Tests.** `RestoredVoterTest` shows the accusation as a known issue, that five restarts cost no vote, and the rejoin before a new choice.
The case still fails on real processes.
