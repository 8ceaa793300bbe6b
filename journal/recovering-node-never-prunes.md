# A node that stayed in recovery never pruned its claims

**Found by** an independent model-run test of restarts. A node that reached one peer followed the chain without recovering. Its claim log grew
by 24 kB/s, and its heap with it.

**Cause.** The retention clock stood still during a recovery, while every commit added claims.

**Fix.** The clock also runs during a recovery, for each maintenance interval with a commit. Nothing else was tried.

**Test.** `RestoredDiskTest.aNodeThatFollowsTheChainInRecoveryPrunesItsClaims` failed without the fix.

**Real processes**, one run each. The case and its control pass.

**Cost.** Such a node forgets a claim after 30 s of commits, like a ready node that cannot reach the leaders. No format changes.
