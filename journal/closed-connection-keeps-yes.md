# A webhook's revoked yes is cast if a reused connection closes

**Found by** an independent model-run test of votes, in one run with a control.

**Symptom.** A webhook changed its yes on one of two changes to `later`, and the connection closed before that response. The proposal passed.

**Cause.** `HttpPoster` sends such a request again without reporting a failure, so the kept yes fills the omission in the next response.

**Still open.** No fix has been tried. The response could say that an earlier attempt was sent.

**Test.** `WebhookTest.knownIssueAKeptYesSurvivesTheCloseOfAReusedConnection`.
