# Faulty nodes can give a client an old head

**Found by** an independent model-run review of the promises.

**Cause.** A head that was valid yesterday is the same bytes today. An idle ledger writes nothing, so a head's age does not show that a newer one exists.

**What was fixed.** A client with several URLs [confirms with a second node](one-node-believed.md) that a head, value or tally is current.

**What remains.** A client gets an old head if both nodes that it asks are faulty, or if one is and no other answers in time. A fix is possible, and was not tried:
every honest node runs a read barrier, so the newest of authenticated answers from a third of the weight is current. A member can already get a provably
fresh head, from the receipt of a new proposal. The promise is that no *honest* node shows an old ledger, and it holds without this.

An independent model-run review checked this argument, and its corrections are included.
