# A kept yes of the webhook overrode its later no

**Found by** an independent model-run test of [the fix that keeps answers](repeat-discards-answers.md), in 2 of 2 runs. No release had the bug.

**Symptom.** A webhook answered yes to one of two changes while its key's value was scheduled, which allows only a manual ballot. It answered no to the repeat. Every node voted yes.

**Cause.** The kept answer lacked the reason that made it manual, and was applied before the repeat was sent, so the new answer was ignored.

**Fix.** The node keeps the verdict, and uses it only for an item that the repeat's response leaves unanswered. Until the ballot is cast, a further answer other than yes still
overrides it. All answers of a response are read before any question ends.

**Tests.** Seen failing without the fix, in `WebhookTest`: `aNoToARepeatOverridesAKeptYes` and `aKeptYesOnAScheduledValueStaysManual`. In one rerun with real processes the proposal
was rejected, and both cases of the earlier fix passed.

**Cost.** A kept answer waits for one successful repeat. Each answer takes two more map operations.
