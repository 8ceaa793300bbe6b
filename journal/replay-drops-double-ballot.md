# A node that caught up dropped conflicting ballots

Found by a model-run reading of the manual and the code, and shown by an independent model-run test of histories. A yes and a no sent to a replaying node got no entry.

**Cause.** The router discarded votes, ballots and claims during a replay. It also kept none of an epoch after the next.

**Fix.** They go to the claim exchange, and skip only the pools and collectors. Claims of later epochs wait for their epoch.
During a replay nothing is forwarded, and ballots do not expire before they are. The first attempt stopped the retention clock instead.
By reading, that kept a record of every replayed block in memory.

**Test.** Seen failing without the fix: `DurableClaimTest.aNodeThatReplaysABacklogKeepsClaims`, in the same epoch and two epochs behind.

**Cost.** A replaying node writes the sets that it receives, and verifies those that exceed a budget. Up to 8 MiB plus 16 KiB per peer of memory. Not measured.
