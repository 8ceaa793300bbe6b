# Four storage faults that stay open

**Found by** a model's reading of the manual and the journal.

## Two unreadable pages of a torn append stop the start

With [one sync per append](append-log.md), the disk looks the same after two histories: a power loss tore the last append, or the append was synced and its pages now fail transiently.

| Option | Result |
| --- | --- |
| Drop an unreadable last append | Built. The start succeeds, and 4 cases of `DurableLogTest.aTransientErrorLosesNoSyncedRecord` fail: the journal, the blocks and both claim logs lose synced records. |
| Set the log aside, and rejoin | Not built. It is safe for one node's journal. A transient error on nodes with a third of the weight would then halt the ledger until a forced recovery, and on all nodes it could drop a confirmed block. Today a restart ends both. |
| An unsynced end marker | A power loss drops it, and that is the case in question |
| A synced end marker, with the log's salt, in a second file | Not built. It separates the two histories, since a power loss tears only one of the two writes. It doubles the syncs before every vote: the earlier logs with two syncs took 0.29 to 0.56 ms against 0.16 to 0.21 ms. |

The last option is the design to build if the cost is accepted. `DurableLogTest.knownIssueTwoUnreadablePagesOfAnUnsyncedAppendStopTheStart` shows the fault.

## One boundary can remove every honest holder of pruned blocks

A fetch that starts when the removal opens cannot win: the proposal can pass in the next block, the history takes hours, and a pruned node's disk need not hold it.
A fetch from removed nodes depends on machines that the ledger has just expelled, and a guest's frames are limited to 64 KiB. Neither was built.
Only a rule that delays a removal until other nodes hold the history would close it. That changes execution, and would let a faulty node's claim decide on a ban.
`StorageMaintenanceTest.knownIssueNoNodeFetchesPrunedBlocksFromHoldersThatABoundaryRemoved` shows the fault.

## A pruned node lacks what only old blocks prove

It answers 503 for the value in force of a key that has a scheduled version from before rules version 4, and cannot supply a pruned block in a dispute. No answer is wrong, and a full node has both.
For the value, a peer's entry proves that a version existed, but not that no later one had started; that needs every later version, by consecutive version numbers, and a new peer request. It was not built.
`StorageMaintenanceTest.knownIssueAPrunedNodeCannotFindTheValueBeforeAScheduledOneOfEarlierRules` shows the fault.

## Slow recovery, and the header log

Damage in a block that the state needs [rebuilds the index](reproductions-under-rules-4.md), because the transport starts from the state's snapshot. Pruning keeps the header log, from which
the proofs of anchors and of a checkpoint's pages are read. Neither loses data, and no fix was built. `RecordHistoryTest.knownIssuePruningKeepsTheHeaderLog` shows the second.
