# A delayed ballot set makes one block expire many proposals

**Found by** a model-run review, and shown in simulation.

**Symptom and cause.** A block expires the overdue batches that its ballot sets name. By reading, that can be 16 MiB of proposals, or 32 MiB with several signers.

**Still open.** No fix has been tried.

**Test.** `LargeDecisionsTest.knownIssueADelayedSetExpiresManyBatchesInOneBlock`.

## Under rules version 4

An expiry reads no proposal, so one block expires all 150 of the test. `LargeDecisionsTest.aDelayedRecordMakesNoExpiryReadAProposal` counts the bytes read: 0, and 17 MB with a planted read.
