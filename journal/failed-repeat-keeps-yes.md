# A revoked yes was cast if the response with `later` was lost

**Found by** an independent model-run test of [an earlier fix](kept-yes-ignores-later.md), in 3 of 3 runs. No release had the bug.

**Symptom.** A webhook answered yes to one of two changes, and `later` to the repeat, which timed out. It omitted that change in the retry, and then answered no. The proposal passed.

**Cause.** Only a `later` that the node read revoked a kept yes.

**Fix.** A failed request revokes the kept yes answers of its items, unless the node could not connect.

**Test.** `WebhookTest.aFailedRepeatRevokesOnlyAKeptYes`, seen failing without the fix. In one rerun with real processes the proposal was rejected.

**Cost.** A webhook that omits what it has answered, against the manual, leaves such a proposal without a ballot.
