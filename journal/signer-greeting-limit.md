# A node could not connect to a signer with a large journal

**Found by** a model-run review, as a suspicion.

**Symptom.** The quotas allow 81,920 batches with open proposals. With a sheet of 4,096 positions for each, every connection to the signer failed with
`message length must be in 0..67108864, got 88064150`. The test wrote that journal; no cluster was driven there. Honest leaders open at most 1,280 proposals per batch.

**Cause.** The signer's greeting holds the whole journal, but had the size limit of a request. One open proposal keeps the sheet of its whole batch.

**Fix.** The greeting has its own limit of 256 MiB. All other messages keep 64 MiB, and no encoding changes.

**Test.** `RemoteSignerTest.aNodeConnectsToASignerThatHoldsAsManyFullSheetsAsTheQuotasAllow`, seen failing without the fix. It allows 2 minutes for the greeting, and a node 5 s.

**Open.** A batch that outlives its epoch can have two sheets. The journal file is encoded and decoded in memory, with or without a separate signer. Alone in the default heap of 1 GB,
that worked for 88 MB of records and failed for 176 MB (`LargeJournalTest.knownIssueTheLargestJournalOfTwoEpochsExceedsTheDefaultHeap`).
A fix has to stream the file's encoding, decoding and repair. None was tried.
