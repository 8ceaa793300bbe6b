# Limit: pruned history can depend on one honest disk

An independent model-run review suspected two ways to lose the last honest copy of pruned blocks. This is an argument from the code; nothing was run.

**The holder sets `retention_days` later.** Refuted. It then prunes only after other nodes without retention, with over a third of the weight, confirm the same
blocks, and a node that has pruned confirms nothing. `StorageMaintenanceTest.prunesOnlyAfterMoreThanAThirdOfTheWeightConfirms` checks both.

**The holder loses its disk.** True if all other holders are faulty. They and the lost disk then have over a third of the weight. A higher threshold
only moves that bound, and no rule can prevent the loss of every copy. Retention is off by default, and a backup is a further copy.

A second model-run review confirmed both from the code. Two nodes cannot prune on each other's word: a node confirms only before it has retention, and asks only afterwards.
It found a third way. **The holder leaves.** A confirmation counts the weights of its time, and no node fetches pruned blocks again. If decisions remove all
honest holders before a new node has backfilled, no honest node has those blocks, although no disk failed.

## Fix for holders that leave

`PrunedHistoryMonitor` repeats the query once per epoch and per start. Without a confirmation it raises a metric, and fetches the pruned blocks again from any peer, downward from its oldest block.

| Option | Verdict |
| --- | --- |
| Only alert | The last copy can go before an operator acts. |
| Undo the pruning with a backfill | It needs a second state from the genesis, and index rows that a pruned node has no use for. |
| Keep the blocks in files without an index, and serve them to backfills | Used. A new holder executes them, so it needs nothing else. |

A holder that is only down also fails the query. The fetch is therefore undone at the next confirmation, and stops at 15% of free disk, since a disk that was sized for retention
cannot hold everything. The check runs every minute at a random offset: a holder answers 50 requests a second, so 600 nodes that asked at a boundary would time out.

**Limit.** If one boundary removes every honest holder, only the alert remains, and the copies are on the removed nodes' disks.

**Test.** `StorageMaintenanceTest.fetchesPrunedBlocksAgainWhileTheirHoldersHaveTooLittleWeight` failed with a confirmation that never expired. It was not run on real nodes.
