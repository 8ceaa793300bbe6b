# A backfilling node denied a committed decision

**Found by** a model-run check of recorded histories. Requests for receipts that were in flight when a wiped node finished its backfill got `404 has no outcome`.

**Cause.** The route looked the ID up, asked peers, and only then checked whether history was missing. The interval was 3 s, because a peer kept one request per sender and dropped the others, while a sender has up to four open.

**The same mistake elsewhere**, by reading every use of the held range:

| Lookup | Wrong answer if the range changed during it |
| --- | --- |
| A tally | 404 |
| Decisions by a prefix of the ID | An empty list |
| A value in force at a time | An older version, or none |
| The first entry at a time | The first entry after the former gap |
| A filtered list, during a prune | Omitted entries |

Submissions, subscriptions, manual votes and pages already checked on both sides of the lookup.

**Fix.** `findDecisionIndexInWholeLedger` decides between absent and unknown together with the lookup. An `EntryReader` counts a range as held only if it was held at the reader's creation too, which covers the other four.
A storage server queues five requests per peer, and serves peers by turns. A second lookup after the fetch was rejected: it would shorten the race in one route, and leave it in all.

**Cost.** A read that overlaps the end of a backfill gets 503 or a peer's receipt.

**Tests.** `MissingHistoryTest` and `CheckpointCrashTest.aReaderDoesNotCountOnEntriesThatWereBackfilledDuringItsLookup` fail without the fix. `RequestQueueTest` covers the queue.

**Two more, from the same search.** A node without the whole history listed the held matches of an ID prefix as all of them; it now answers 503 unless the ID or the page is complete
(`StorageMaintenanceTest.prunedNodeDoesNotListTheMatchesOfAPrefixAsComplete`). A lagging mirror answered 400, which is final, to a later page of a key's history whose entry it did not have yet; that is now 503
(`MissingHistoryTest.aLaterPageOfAHistoryIsUnavailableBeforeItsEntry`). Both tests fail without their fixes.
