# Event streams and refused batches exhausted the heap

Found by an independent model-run test of the API's limits. One run of two ended a one-core node with `OutOfMemoryError`.

**Cause**, from the code, without a heap dump. A page counted against the limit on unsent bytes only once its request's virtual thread ran again. While
batches filled that scheduler, the query threads kept producing pages. A batch that waited for one valid proposal also held 1,023 errors, for
the price of one request.

**Fix.** A query thread starts its next query only after the request has taken the result. The items of batches in progress have a limit of
their own.

**Test.** Seen failing without the fix: `QueryExecutorTest.startsNoQueryWhileEarlierResultsAwaitTheirRequests` and `BatchLimitTest`.

**Cost.** One more thread wake-up per query, and slower history reads while the request threads are overloaded. Not measured.
