# A node could not connect to a signer with a large journal

**Found by** a model-run review, as a suspicion.

**Symptom.** The quotas allow 81,920 batches with open proposals. With a sheet of 4,096 positions for each, every connection to the signer failed with
`message length must be in 0..67108864, got 88064150`. The test wrote that journal; no cluster was driven there. Honest leaders open at most 1,280 proposals per batch.

**Cause.** The signer's greeting holds the whole journal, but had the size limit of a request. One open proposal keeps the sheet of its whole batch.

**Fix.** The greeting has its own limit of 256 MiB. All other messages keep 64 MiB, and no encoding changes.

**The heap.** A batch that outlived its epoch could have two sheets, and the file was encoded and decoded in memory. In the default heap of 1 GB,
that worked for 88 MB of records and failed for 176 MB.

## Under rules version 4

Choices never cross the channel in bulk, so all messages have one limit again. The journal holds at most 0.6 MB of recent choices, the unresolved openings
and 16 MiB of appends. An old journal is [streamed into the store](shared-signing-journal.md#conversion) before the signer listens, since a node waits only 5 s for a reply.

**Tests.** `JournaledSignersTest.theLargestJournalOfAnEarlierReleaseIsConvertedInASmallHeap` uses a heap of 64 MB.
`RemoteBallotsTest.theLargestJournalOfAnEarlierReleaseBindsAfterTheUpgrade` connects with the default timeouts, and failed without the conversion at the start.
