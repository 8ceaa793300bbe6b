# A kept yes was cast although the webhook answered `later` to the repeat

**Found by** an independent model-run test of [an earlier fix](kept-yes-overrides-no.md), in 2 of 2 runs. No release had the bug.

**Symptom.** A webhook answered `yes` and `later` to a proposal's two changes, `later` and `yes` to the repeat, and then `no` to the first change. Every node voted yes.

**Cause.** `PendingAnswers` treated `later` as an omission, and filled it with the kept yes.

**Fix.** `later` revokes a kept yes; any other kept answer stands. The node then skips the early repeat that follows a start, a reload or a failed poll. Otherwise a webhook
without a cache would revoke each yes before it gave the other, and [the proposal would expire](repeat-discards-answers.md).

**Tests.** Seen failing without the fix, in `WebhookTest`: `laterToARepeatRevokesAKeptYes` and `aRevokedYesIsAwaitedWithoutAnEarlyRepeat`. In one rerun with real processes the
proposal was rejected. With a webhook without a cache, whose two yes answers take 6 s and 11 s, a proposal still passed.

**Cost**, by the code. If an aborted poll takes the new answer, the repeat comes after 60 s. A webhook that evaluates answered changes again must give every yes between two
repeats. If its answers take over 60 s, or it omits pending changes, that can take several rounds, and the proposal can expire meanwhile.
