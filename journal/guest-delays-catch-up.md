# A banned node could draw a node's chain requests

**Found by** a model's reading, and then shown in the simulator. A banned node may still connect as a guest. When it claimed a later epoch, its peer asked it for blocks, and
waited for the timeout in up to every third attempt.

**Fix.** Such a claim names the source only if its sender is a node of the snapshot or a bootstrap peer. Any other leads to a drawn peer. Ignoring the claim was rejected: the
guest may have been admitted in an epoch that this node lacks.

**Cost.** A node whose only current peer is a guest needs that peer in `bootstrap_peers`.

**Test.** `BannedPeerTest`, which failed before.
