# An aborted poll took a webhook's late answer

**Found by** an independent model-run test of webhooks. After one policy reload or restart, a promised `no` on a decided proposal was never recorded.

**Cause.** The webhook still held the aborted poll, and wrote the answer to it. The node renewed the promise of a decided proposal until the deadline, and never asked again.

**Fix.** Every promise lapses after 60 s, and its proposal is then sent again at once.

**Test.** Seen failing without the fix: `WebhookTest.decidedProposalIsRepeatedWhenItsPromiseLapses`.
One rerun with real processes passed.

**Cost.** A webhook gets each unanswered proposal once a minute, until its deadline. An answer that is lost within 60 s of the deadline stays lost.
