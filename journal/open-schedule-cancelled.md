# The order of votes cancelled a scheduled price

**Found by** a model-run test that followed the manual as a new member. An April price and then a July price were proposed, as documented. July reached its threshold first.
Both passed, April's higher version cancelled July's, and no command had warned.

**Cause.** Versions follow the order of the outcomes, and the checks before a submission read only passed versions.

| Option | Result |
| --- | --- |
| Order a key's versions by their openings | It changes execution, and lets an open proposal block its key for 30 days. |
| Sign an expected version unasked | The member would sign what it did not write, and a rejected April would supersede July. |
| Warn | A script does not read it. |
| **Refuse, and name the ways to state the intent** | Chosen. |

**Fix.** `propose`, its dry run and `submit` list the open proposals of their keys. If one of the two has a future effective time, they refuse, unless expected versions
exclude the reverse order: this proposal expects the version after all open ones, or the open one cannot pass after it. `--any-order` overrides that, so no member can
block another's key. A repeated `submit` accepts what is open or decided.

**Cost.** One more compared read, beside that of the schedules, for at most 7 s. Without an answer the command warns and submits, since a submission needs no quorum.

**A regression.** A model-run test then paused one of three listed nodes. Every `propose` awaited it for 3.5 s, and one with a deadline of 3 s was refused. The check now shares
the limit of the warnings, a quarter of the time to the first deadline. Its first attempt has 1 s, and so awaits a silent node for 0.5 s; only a failed attempt is repeated with the rest.
It has a client of its own, so that a slow node which it gives up is still awaited for a refusal. A faulty node can hide a rival if every honest one takes over 0.5 s.
`OpenSchedulesTest.aSilentNodeCostsNeitherTheCheckNorAShortDeadline` covers it.

**What remains.** A proposal that a node had acknowledged and no block had opened was not seen. [An acknowledgment now follows the opening](received-proposal-has-one-copy.md), so only an unanswered or
unknown submission is missed. No client can see that one, and the API and the Java client do not check. Only a rule of execution could close both.

**Test.** `OpenSchedulesTest`, whose four cases of the order failed before.
