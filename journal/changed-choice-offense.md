# The chain held a node's yes and its no, and no offense

**Found by** an independent model-run test of histories. A faulty node contradicted its counted yes in a late record, and in the next epoch.

**Cause.** Execution compared a ballot only with the current epoch's tally, and evidence could express neither pair.

**Fix.** Rules version 3 has a second form of evidence, `ChoiceConflict`. A commit queues each block that can hold such a choice, and
`HistoryChecks` compares it with the stored chain. The state holds each node's last rejoin per epoch, so the exception is a rule of validity
and a faulty leader cannot accuse an excused node.

Three simpler designs would accuse honest nodes, and were dropped before they were built:

- Excusing only a rejoin that declares a lost journal. A node that was restored from an image cannot always tell. A faulty node could make
  the same declaration, so the narrower rule would not have stopped it either.
- Linking a late record to a batch by a batch path. A node can have chosen otherwise on an opening block that never became final, so the
  evidence carries the decision under a head.
- Counting signatures of version 2 epochs, in which a node could sign a second late choice.

**Limits.** A faulty node that rejoins after a proposal's opening is excused for it in that epoch, also if the rejoin comes just after the second
choice and before the entry (`knownIssueARejoinAfterBothChoicesPreventsTheEntry`): no signature says when within its epoch it was made. A leaf that counts for nothing is not indexed, so it is compared only with earlier epochs' ballots,
and with no late record (`knownIssueALeafOnAClosedBatchIsNotComparedWithALateRecord`). That would need a new kind of index row.

On real nodes, the case that first showed it then got both entries, and both verifiers accepted their exports.

**Tests.** `ChoiceConflictTest` and `DiskChoiceConflictTest`; `ChangedChoiceTest` simulates both cases with and without a crash of all nodes.

**Cost.** A format. One state row per node and epoch with a rejoin. After a boundary each node reads the ballots of the carried batches once more, and
for a late record those of its batch, on a separate thread. Speed was not measured.

## Under rules version 4

The searches are deleted; [held records](held-records.md) replace them. Two gaps of this design are closed:

| Gap | Now | Test in `HeldRecordTest` |
| --- | --- | --- |
| A ballot on a closed batch was compared with nothing | Execution reports the records of which it may have skipped a ballot, and their holders compare them | `aChoiceThatABlockSkipsAfterItsDeadlineIsCompared` |
| A key rotation between the choices left no trace | It yields a conflict entry that names the key change | `aKeyRotationBetweenTheChoicesLeavesAConflictEntry` |
