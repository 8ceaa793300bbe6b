# Votes on a removed member's node admitted it under the next member with that ID

**Found by** an independent model-run test of rules version 3. An `add_node` was open while its member was removed and another took the ID. It passed with the carried-over votes.

**Cause.** The [check for reused IDs](reused-id-open-proposal.md) read only a change's key, not the `member_id` in its value.

**Fix.** It covers that member too, if the opening epoch's snapshot has it. Without that condition, a new member and its first node could not be open together.

A second independent test found two more cases. A member that was admitted, removed and replaced while the node was open passed that condition, so the
state now holds an ID's last two admissions. And a successor could withdraw its predecessor's proposals, which the ledger now refuses. Each has a test that failed without the fix.

**Tests.** `Version3RulesTest.anOpenChangeDoesNotApplyToTheNextMemberWithItsId`, which failed without the fix, and `aNewMemberAndItsNodeCanBeOpenTogether`.

**Cost.** Part of rules version 3.
