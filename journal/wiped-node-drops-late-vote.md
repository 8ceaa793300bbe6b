# A late vote waited for a batch that never closed

Found by an independent model-run test of recovery. After a wipe, a node acknowledged a late no that was never recorded.

**Cause.** A choice that no ballot set could deliver became a late record only when its batch left the state. That needs a later block,
and an outcome for every proposal of the batch. A broken link to an idle leader lost such a choice in the same way.

**Fix.** A choice on a decided proposal becomes a late record at once if the journal does not cover the batch, and otherwise after 10 s
without a block that holds it.

The first form of this fix let the journal release a recorded late choice while its batch was still in the state, so that a restarted node
could have chosen again. `OwnBallotsTest.theJournalKeepsARecordedLateChoiceUntilItsBatchCloses` failed on it.

**Tests.** Seen failing without the fix, in `LateBallotTest`: `aNodeThatLostItsJournalRecordsALateChoiceOnAnIdleLedger` and
`aChoiceOnABatchThatAnIdleLedgerNeverClosesIsRecordedDespiteABrokenLink`.

**Cost.** The chain can hold one choice in both forms. Not measured.
