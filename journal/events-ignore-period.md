# The event stream ignores `since_ms` and `until_ms`

**Found by** an independent model-run test of clients. The manual gives the stream the filters of `/v1/entries`.

**Cause.** The period was parsed apart from the other filters, and only for lists.

**Fix.** The stream omits entries outside the period.

**Test.** `HttpApiTest.filtersTheEventStreamByTime` failed before.

**Cost.** None.
