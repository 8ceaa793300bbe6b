# A node votes while it lags

A node signed and sent no ballot during a replay. That was harmless while replays were short. [On 600 nodes](where-the-time-goes.md), one node lost 45% of its core to other tenants and stayed 7 to 39 s behind,
and 98 proposals expired unexpectedly, probably because they hinged on it. A record names its anchor and no view, so nothing in the rules requires a voter to be current.

| Option | Result |
| --- | --- |
| Wait for the end of the replay | A node that never catches up never votes. `LaggingVoterTest` reproduces the expiries. |
| Let the scan of old pages run during the replay (`324002ce`) | The scan takes recent pages first and reads the journal for each, so the proposals nearest to their deadlines waited longest. |
| Ask the policy about each replayed page at its commit (`41b0b8a0`) | The ballots were timely, but the policy took up to a fifth of a slow node's CPU time, which kept it behind. |
| **Ask only about proposals that are still open 1.5 s after their opening, in block time** (`3bc5647d`) | Kept. Few proposals stay open that long, and only those can need this node. The others get their ballots once it has caught up. |

A lagging node sends its records to the last leader that it knows. It resends one only when its own chain shows the loss, since it cannot see the recent blocks that may hold it.
Its clock only postpones a page, so a clock that is ahead loses no ballot.

The next run on 600 nodes had no unexpected expiry, but also no node that stayed behind, so only the simulator shows this fix by itself.

## What remains

A node that lags by more than a proposal's lifetime learns of it after the deadline, and is absent for it, as a stopped node is.
