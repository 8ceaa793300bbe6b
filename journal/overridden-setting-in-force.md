# The API reported a banned node's weight as in force

**Found by** an independent model-run test of [the explorer](explorer-banned-weight.md), whose fix left the API unchanged.

**Symptom.** After a `weight_change` and a `node_ban` of one node, `keys` still showed the weight. `history` called a threshold of
`charter_change` `in_force` after another type had raised it.

**Cause.** The three routes read only the versions of one type and key. A decision under another key changes the snapshot and leaves them as they are.

**Fix.** `GovernedSettings` compares a weight or charter value with the snapshot of the requested time. A value that the snapshot has lost is not in force.
The receipt of the old decision stays valid, so for these types it no longer refutes another node's 404. A first form of the fix missed that, and one
faulty node could still show the weight. A plain `charter_change` value of rules version 1 gave no setting, and stays in force.

**Test.** The two `...IsNotInForce` tests of `GovernanceCommandsTest`, on a cluster in one process. Both failed without the fix, and
`oneNodeCannotPresentABannedWeightAsInForce` with its first form. `UpgradeRulesTest` covers the values of rules version 1.

**Cost.** One read of an epoch transition per such request, and a binary search over them with `at_ms`. Not measured. No format changes.
With two URLs, a false 404 makes such a value `unavailable`.

**Bans and admissions.** That fix still called the ban of a readmitted node `in_force`, and the admission of a banned one. A ban is now in force only while
the snapshot lacks its node, and an `add_node` or `update_node` only while it has it. `GovernanceCommandsTest.aBanAndAnAdmissionOverrideEachOther` shows both.

**A state that returns.** Comparing states put an old ban in force again once its readmitted node was removed, and an old weight once a node was readmitted with it.
A later `add_node` or `remove_node` under that ID now ends both for good. That needs only the later versions of one key. A scan of epoch transitions would cost more, and miss
two changes within one epoch. By reading, a threshold cannot return, because other keys only raise it. `GovernedSettingsTest` failed without the fix.

**Not changed.** `end_ms` of an overridden version is null.
