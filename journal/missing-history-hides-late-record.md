# A node without a block took a late record for compared (partly fixed)

**Found by** a model-run review, and reproduced on the disk store and in the simulator. It was not run on real processes.

**Ballots are not affected** while one honest aggregator holds the blocks, since their holder forwards them: `DurableClaimTest.otherNodesCompareABallotWhoseHolderHasPrunedItsBatch`
and `UnrecordedChoiceTest.otherNodesCompareTheBallotOfAHolderWithoutHistory`.

**Cause.** A late record is not forwarded. If its rival lay in the gap before a checkpoint, the search skipped it and was final. The cached choices of the batch also lacked it after the backfill.

**Fix.** A node repeats the search of a late record until its backfill has ended, also without new blocks, and then clears that cache.

**Tests.** Seen failing without the fix: the two backfill cases of `MissingHistorySearchTest`, and `UnrecordedChoiceTest.aLateRecordIsComparedAfterTheBackfillOfAnIdleNode`.

**Cost.** One more state read per search. During a backfill, held late records are searched every 500 ms, with the usual pause of 30 times a search's duration. Not measured.

**Still open.** If the record's only holder has pruned the rival, no proof follows (`UnrecordedChoiceTest.knownIssueALateRecordMissesABallotThatItsHolderHasPruned`).
No fix was tried: `Claims` messages cannot carry a late record, so forwarding one changes the protocol.

**Repeated searches.** A record on a pruned or unknown proposal is searched again after new blocks, since any of them can bring the outcome. The same pause applies, and a new claim goes first
(`recordsOnUnknownProposalsDelayNoOtherSearch`).

## Under rules version 4

Fixed. There is one form of ballot. A holder that lacks a block sends the record to four other nodes, and repeats its own comparison every 10 s, also after a restart. So a backfilling node drops nothing either. Tests: `DurableSignatureTest.otherNodesCompareABallotWhoseHolderHasPrunedItsPage` and `HeldRecordTest.aComparisonWaitsUntilANodeHasTheBlocks`.
