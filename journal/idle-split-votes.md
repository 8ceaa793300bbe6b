# Two votes at different nodes never met on an idle cluster

**Found by** a model-run simulation of partitions, in its control without a partition.

**Cause.** A vote for the current or next window was forwarded only after its view had ended. An idle cluster stays in one view.

**Fix.** A vote for a block is also forwarded once it has waited 3 s for its view to end. That time runs only while the node follows a quorum, so a stall adds no traffic.

**Test.** `DurableClaimTest.votesForAViewThatAnIdleClusterNeverEndsMeet`, whose three cases were seen failing without the fix. **Cost.** Not measured.
