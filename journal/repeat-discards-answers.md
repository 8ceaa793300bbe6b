# A node discarded webhook answers that it had received

**Found by** an independent model-run test of voting, on four nodes without a fault. Its webhook promised each item once, omitted repeats, and gave each answer to one poll.

| Symptom | Cause |
| --- | --- |
| A proposal of two changes expired although both got a yes | The question was repeated between the answers, and the repeat started with no answer. |
| After a reload, 2,989 of 3,000 promised proposals expired | The first poll brought answers to items that the new policy had yet to send, and those were ignored. |

**Fix.** `PendingAnswers` keeps each answer that completes no question, and applies it if the response to the next request [leaves that item unanswered](kept-yes-overrides-no.md). That also covers an answer to an evicted item.

**Tests.** Seen failing without the fix, in `WebhookTest`: `anAnswerToOneOfSeveralChangesSurvivesARepeat` and `aPromisedAnswerIsKeptUntilAReloadedPolicyRepeatsItsQuestion`.
In one rerun of each case with real processes, nothing expired.

**Cost.** Up to 65,536 answers in memory. A reload or restart forgets them, as it does an answer in an aborted poll, so a webhook must answer a repeated question whose answer it has already given.
The manual requires that, and such a webhook loses no ballot (`aReloadedPolicyAsksAgainAboutAnAnsweredChange`).
