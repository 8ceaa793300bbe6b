# An aborted poll took a webhook's late answer

**Found by** an independent model-run test of webhooks. After one policy reload or restart, a promised `no` on a decided proposal was never recorded.

**Cause.** The webhook still held the aborted poll, and wrote the answer to it. The node renewed the promise of a decided proposal until the deadline, and never asked again.

**Fix.** Every promise lapses after 60 s, and its proposal is then sent again at once. That alone came too late for a nearer deadline,
so a promise that is made while an aborted poll can still be held lapses when that poll ends.

**Test.** Seen failing without the fix: `WebhookTest.decidedProposalIsRepeatedWhenItsPromiseLapses` and `aPromiseLapsesWhenThePollOfAnEarlierProcessHasEnded`.
One rerun with real processes passed.

**Cost.** A webhook gets each unanswered proposal once a minute, until its deadline, and once more after a start, a reload or a failed poll.
