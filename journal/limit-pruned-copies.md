# Limit: pruned history can depend on one honest disk

An independent model-run review suspected two ways to lose the last honest copy of pruned blocks. This is an argument from the code; nothing was run.

**The holder sets `retention_days` later.** Refuted. It then prunes only after other nodes without retention, with over a third of the weight, confirm the same
blocks, and a node that has pruned confirms nothing. `StorageMaintenanceTest.prunesOnlyAfterMoreThanAThirdOfTheWeightConfirms` checks both.

**The holder loses its disk.** True if all other holders are faulty. They and the lost disk then have over a third of the weight. A higher threshold
only moves that bound, and no rule can prevent the loss of every copy. Retention is off by default, and a backup is a further copy.

A second model-run review confirmed both from the code. Two nodes cannot prune on each other's word: a node confirms only before it has retention, and asks only afterwards.
It found a third way. **The holder leaves.** A confirmation counts the weights of its time, and no node fetches pruned blocks again. If decisions remove all
honest holders before a new node has backfilled, no honest node has those blocks, although no disk failed.
