# A webhook's revoked yes is cast if a reused connection closes

**Found by** an independent model-run test of votes, in one run with a control.

**Symptom.** A webhook changed its yes on one of two changes to `later`, and the connection closed before that response. The proposal passed.

**Cause.** `HttpPoster` sends such a request again without reporting a failure, so the kept yes fills the omission in the next response.

**Fix.** The response says that it follows a resend, and the dispatcher then discards the kept yes answers of that request. If the resend cannot connect, its
failure no longer passes for a request that was never sent; that branch has no test.

**Cost.** After the harmless close of an idle connection, the webhook is asked again about the changes that it omits.

**Test.** `WebhookTest.theCloseOfAReusedConnectionDiscardsAKeptYes`, which failed without the fix.
