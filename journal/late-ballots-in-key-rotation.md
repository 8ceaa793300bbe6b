# Late ballots during a key rotation

**Suspected by** an independent model-run test of the fixes to lost votes, by reading: a node whose keys are being rotated signs no late ballot.

**Refuted** as a loss. No epoch holds the old keys, so nothing that they sign is valid, and [the procedure](../docs/operators/ceremony.md#rotating-a-nodes-keys) says that the node is absent
until its restart. In one run with five processes, the node owed five `no` ballots: on a closed batch, on a recent outcome, on two proposals that passed
during the rotation, and one that its boundary had voided. All five were recorded after the restart with the new keys.

A deadline that passes before that restart is missed, as it is by a node that is down.
