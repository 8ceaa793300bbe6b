# A faulty leader orders open proposals, and can omit a late yes

**Found by** an independent model-run review of the promises.

**`received` is no commit.** It is the answer of one node, which may be faulty or crash for good, so no storage on that node can make it binding.
An honest node that restarts [keeps the proposal](durable-submissions.md).

**The order of two open proposals.** Nodes cannot observe which was submitted first, since delays can give every node the same arrivals for either order.
They can observe the order of opening, and a rule could supersede a change whose key a later proposal has set. That was not tried:
`expected_version` gives a proposer the same.

**A late yes.** It cannot change the outcome. A late record is escalated, whatever its choice. [So is a set](late-yes-omitted.md).
A rule's yes that misses its batch gets no late record, and a node drops a late yes while 2,048 choices wait: a slow node would otherwise add 33 bytes to every decision.
`LateYesLimitTest` shows the dropped choices.

**Result.** One faulty leader no longer omits a yes. A first draft called the first two impossible to fix, which an independent model-run review refuted.

## Under rules version 4

A late choice is two bits, and stays until the tally has it. `CastingTest.aBurstOfLateChoicesLosesNone` records 2,100 yes and 70,000 no, and failed with a queue that drops.
A node that has missed a page visits it also after its outcome: `aYesThatMissesItsOutcomeByAMinuteIsRecorded`, which failed without that scan.

## Late choices under rules version 4

No limit drops a late choice: it [stays in its page](policy-on-pages.md#choices-on-their-way) until the caster accepts it. `WebhookTest.everyLateAnswerIsCastAlthoughTheReplicaRefusesThemAtFirst` has 2,100 yes and 66,000 no,
and fails if a refusal counts as accepted. On 5 real processes, a webhook released 2,100 late yes answers at once, and 70,000 late no answers in a second run. The export held all of them.
