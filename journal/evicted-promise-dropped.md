# An evicted promise on a decided proposal is not repeated

**Found by** an independent model-run test of the webhook fixes. With 68,000 promised answers outstanding, 2,464 late votes were lost.

**Cause.** Beyond 65,536 promises the oldest is evicted, and only an open proposal was then sent again.

**Fix.** A decided one is too.

**Test.** `WebhookTest.aDecidedProposalIsRepeatedWhenItsPromiseIsEvicted` failed before.

**Cost.** While that many answers are outstanding, the excess is repeated within the backlog's 20 requests a second.
