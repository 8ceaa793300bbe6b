# Two branches that ignored each other never found their fork

**Found by** `DeepForkTest` with seed 9, after another fix had shifted the simulator's random numbers. Six of 100 seeds of that case failed.

**Cause.** Nodes on branches with different snapshots ignore each other for invalid signatures. They still take each other's head
announcements, but sent their own only to peers that they did not ignore.

**Fix.** `ForkDetector` draws the receiver from all peers.

**Test.** That case of `DeepForkTest`, which failed with "n0002 halts". It was not run on real processes.

**Cost.** None known. No format changes.
