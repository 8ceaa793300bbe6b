# A client that asks only faulty nodes can get an old head

**Found by** an independent model-run review of the promises.

**Cause.** A head that was valid yesterday is the same bytes today. An idle ledger writes nothing, so a head's age does not show that a newer one exists.

**What was fixed.** A client with several URLs [confirms with a second node](one-node-believed.md) that a head, value or tally is current.

**What remains.** This is not impossible to close: a quorum could sign the client's nonce together with its highest view. That is a new signed
statement in the node, the signer and the clients, and a BLS signature from each node of a quorum for every read barrier. It was not built or tried.
The promise is that no *honest* node shows an old ledger, and it holds without this.
