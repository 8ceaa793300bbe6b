# An omitted repeat cancels a webhook's promise

**Found by** an independent model-run test of [the fix for aborted polls](aborted-poll-loses-answer.md), which caused it. A webhook promised an answer,
ignored the repeated question, and its no was never recorded.

**Cause.** The omission of a decided proposal ends the requests for it.

**Fix.** If that proposal was promised before, the omission renews the promise.

**Test.** `WebhookTest.aPromiseStandsIfTheWebhookOmitsTheRepeatedQuestion` failed before.

**Cost.** One bit per promised proposal.
