# One failed socket call ended the dialing of a peer

Found by an independent model-run test of ordering.

**Symptom.** After a short lack of file descriptors, a node behind a NAT stayed isolated.

**Cause.** Only the close of a channel cleared `Peer.isDialing`, and a failed `socket()` creates no channel.

**Fix.** `PeerSockets.connect` reports a dial that ended without a channel, and the usual backoff follows. An unchecked exception on a
resolver thread needs no such path: it stops the node.

**Test.** `ReconnectionTest.dialsAgainAfterASocketCouldNotBeCreated`, which failed with the report removed.

**Cost.** None.

In one later rerun the node stopped instead, and named the cause: a checkpoint of its claims fell into the 3 s without a free descriptor, and a failed write stops a node.
