# Dead idle connections blocked a client's queries

**Found by** an independent model-run test of clients. A proxy dropped the bytes of its open flows and served new ones. Two calls of 30 s failed at a healthy node.

**Cause.** The client kept up to 32 idle connections per node, and a timeout closed only the one that it had used.

**Fix.** A failed or cancelled attempt closes all idle connections to its node.

Two leads of a review are fixed with it. A proposal was not submitted again over plain HTTP while its node answered 503 for the receipt, as a pruned one does;
each failure now starts a new round. A timeout beyond the range of nanoseconds threw on the I/O thread, so the call never ended; it now saturates.

**Tests.** `ClientLimitsTest.closesTheIdleConnectionsOfANodeAfterATimeout` and `acceptsATimeoutBeyondTheRangeOfNanoseconds`, and
`FaultyNodeTest.submitsAgainIfTheOnlyNodeCannotRuleOutAnOutcome`.

**Cost.** New connections after each failure. Not measured.

**A race in that fix.** The test failed once in CI, after 30 s. The idle connections were closed in a task after the failure, and a retry could take one first. A timeout now closes them before it fails the request.
The test now retries while the first result completes, which failed without that.
