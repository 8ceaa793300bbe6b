# A checkpoint drops a signed no whose batch has a stored question

**Found by** an independent model-run test of the fixes to lost votes, on 3 of 16 such batches.

**Cause.** The checkpoint added a second row for the batch to `policy-questions`, and only the first of the two was restored.

**Fix.** Rows are merged by batch.

**Test.** `PolicyEngineTest.aCheckpointKeepsTheSignedChoicesOfBatchesWithAStoredQuestion` failed before.

**Cost.** None.
