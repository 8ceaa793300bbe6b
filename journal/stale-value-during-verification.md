# A stale value won while the current one was being verified

**Found by** an independent model-run test of clients. On a ledger of 400 large epochs, the first URL replayed a value of epoch 0. `value` printed it
after 6 s with exit code 0, although three honest nodes had answered.

**Cause.** An unconfirmed answer stood after 5 s, also if the client spent them downloading and verifying another. A stale answer has fewer transitions, so it is always cheaper.

**Fix.** No unconfirmed answer stands while another node's answer is arriving or in verification.

**Test.** `FaultyNodeTest.acceptsNoStaleValueWhileAnotherAnswerIsArriving` failed without the fix.

**Cost.** If the only other reachable node never finishes an answer that it keeps sending, the call is `unavailable`. The client cannot tell that from a slow link.
A TLS handshake counts as the start of an answer, so a paused second node behind a TLS proxy delays a call by 10 s in place of 5.
