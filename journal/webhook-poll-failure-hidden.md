# A broken poll of the webhook lost its answers

Found by an independent model-run test of voting. A poll's connection closed inside the response. A unanimous proposal expired, and a
late `no` was never recorded.

**Cause.** `HttpPoster` repeated every request whose reused connection ended. The webhook had handed its answers to the first poll, so the
second succeeded without votes, and the node never asked again.

**Fix.** Only requests with proposals are repeated on a new connection. A poll fails, and the node sends the promised proposals again.

**Test.** Seen failing without the fix: `WebhookTest.pollOnAReusedConnectionThatClosesRepeatsThePromisedProposals`.

**Cost.** If a server closes an idle connection just as a poll leaves, the promised proposals are sent again. Not measured.
