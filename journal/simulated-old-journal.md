# A simulated upgrade from rules version 1 reports a changed choice

**Found by** seed 204749 of a sweep at `12280c12`: after its upgrade, an honest node signed a late no on a proposal that it had approved under version 1.

**Cause.** The fault was the simulator's. It runs today's replica as a stand-in for release 0.1.0, whose rules ask about each copy of a proposal again.
The stand-in journaled the second answer as a late choice, which outlived the upgrade. The journal of 0.1.0 has no such record, and this release casts no ballot under version 1.

**Fix.** An installation over version 1 removes those records from the simulated journal. No invariant changed.

**Test.** That seed, at `12280c12` with this change.

**Cost.** None.
