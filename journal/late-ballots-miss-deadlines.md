# Late ballots with short deadlines waited behind a backlog

**Found by** the fault run `fast_sync`, in which a restoring node lacked [three ballots](final-check-0.4.0.md#three-missing-ballots), and traced by a model-run test of the core.
A node with a backlog of decided pages lagged for 3 s, and then cast no ballot on 168 of 170 proposals with a deadline of 10 s. The first guess, a rule that reads `id_hash`, was wrong:
the recorder gives exactly those proposals the short deadline. The run's history is gone, so only the symptoms link the two.

**Cause.** Five queues served decided pages in the order of arrival or of the chain, and the evaluation waited for a CPU budget that a backfill can exhaust for 3 s at a time.
An old open page was judged by its last deadline, and never became urgent later.

| Queue | Order now |
| --- | --- |
| Old and decided pages before the rules | By the first deadline that has not passed. Within 60 s of it, a page skips the budget's pause, but keeps the pace of 8 positions a millisecond. |
| Pages that are postponed for lack of memory | Those within 60 s first, with twice the capacity. The 32,768 earliest deadlines are known. |
| Decided pages before the webhook | By deadline |
| Choices before the replica | Those within 60 s go first, as open ones do |
| Late and cold pages before the signer | Those within 60 s by deadline. The others keep their order, in which neighbors share words of a record. |

Treating such a page like a new one was not built: after a pause at the peak every page can be near its deadline, and an unpaced evaluation would compete with the catch-up.

**Cost.** A waiting page keeps its deadlines, 8 bytes a position. For up to 60 s before a backlog's deadlines, its evaluation can take more than the background budget.

**Tests.** `LateBallotsTest.aLateBallotNearItsDeadlinePrecedesABacklog`, `anOldOpenPageIsJudgedWhenItsFirstDeadlineGetsNear`, `RecordPacingTest.aLateChoiceNearItsDeadlinePrecedesABacklog`.
