# A lost index filled the disk of a pruned or archiving node

**Found by** model-run tests of the operator's tools, on volumes of 280 and 300 MB with 500 to 600 MB of history. After the loss of `index/`, the node downloaded the history at about 25 MB/s, and every start then exited on the full disk.

**Cause.** Nothing looked at the free space. Pruning ran every 10 minutes. The tier freed 8 MiB/s, and needed 64 MB of the same disk to check an object. The old segments stayed as orphans.

**Options.**

| Option | Result |
| --- | --- |
| A pruning node skips the old blocks | Its header log, vote archive and retained entries come from executing them |
| Do not store the blocks that the archive holds | The state reads recent blocks on threads that must not wait for an archive |
| Pause the catch-up | It runs on the replica thread, and the node does not vote until it ends |
| Pause the backfill below 15% of free space | A disk of 4 TB would stop with 600 GB free |
| Pause it below 1 GiB plus the index, which a compaction can need, and at most 15% | Chosen |

**Fix.**

- The backfill pauses at that reserve, after its first response: that one tells the pruner and the tier which blocks the old state needs.
- During a pause, the node prunes every 3 s. It deletes the orphans up to its checkpoint if over a third of the weight confirms the history.
  The first version kept each orphan until the backfill had stored its blocks again. On the 280 MB volume, the node then ran, but its backfill stayed at block 841 of 2,269: the orphans are the newest blocks, and come last.
  The second asked the holders only about the checkpoint's block, so they read no other. A model-run test damaged one block at all peers, and the node deleted its last copy. It now asks from the first orphan on, as the pruner does
  (`CheckpointCrashTest.keepsAnOrphanWhoseBlockHasUnnoticedDamageAtThePeers`).
  The third deleted nothing until the peers had read the whole history. Each orphan now goes once its own blocks are confirmed (`deletesAConfirmedOrphanBeforePeersHaveCheckedTheLaterOnes`).
- A node with retention or a tier that starts without history takes a checkpoint from a lag of 2,000 entries on, so that the history arrives through the backfill.
- The tier checks an object as a stream. Only an upload and an adoption need the temporary file.
- The repair of archived segments pauses too, and so does a mirror whose tier has a backlog.

**Cost.** One `statvfs` and two RocksDB properties per response of about 1 MiB. A node whose history does not fit now runs with a gap and a warning, where it used to exit.

**Limit.** If no peer delivers a checkpoint, the catch-up is unbounded as before. The backfill needs space for the blocks between the opening of a proposal and its deadline, as the node did at that time.
On a smaller disk it stays paused, and no newer block is pruned (`CheckpointCrashTest.knownIssueNoBlockAfterAPausedBackfillIsPruned`). The 280 MB volume is such a disk: its history was written in about a minute
with deadlines of 25 s, so the node runs and is ready, but its backfill stays at block 964 of 1,955. With deadlines of 8 s and a slower load, it completed on the same volume in 20 s. The tier's backfill on 300 MB completed in 112 s. Declaring the gap pruned would end such a pause.
That was not built: a disk that is low only for a while would irreversibly lose history that its retention period covers.

**Tests.** `LedgerSyncTest.backfillsOnlyOneResponseUntilTheDiskHasSpace`, `CheckpointCrashTest.deletesOnlyTheOrphansWhoseBlocksPeersConfirm`, `ArchiveTierTest.checksAKnownObjectWithoutLocalSpace`
and `refillsAnEmptiedArchiveWithinTheFreeSpace`. Each fails without its part of the fix. The choice of a checkpoint was run on real nodes only, and the mirror's pause has no test.

**Kills on real nodes.** One node with 250 MB of history was killed 24 times, mostly twice in a row at one step: during and after a checkpoint, in and after a backfill, around uploads and moves, and around a prune.
No start failed, and the audit of its data directory and archive was valid. When its holders then set a retention period, it fetched its 683 pruned blocks again.
