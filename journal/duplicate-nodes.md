# A second copy of a node, and a signer that restarts

## Two processes with one key

A copy of a node's directory, started on other ports, rejoined and signed beside the original, and the ledger accused
the member. Peers kept whichever connection was newer, so the two took turns at each peer, and no log said so.

| Option | Verdict |
| --- | --- |
| A node stops when the chain holds a rejoin record that it did not sign | Too late: the copy signs from the next window on. A faulty leader can also replay an old record. |
| Peers count changes of incarnation and warn | Both processes still sign, and a crash loop looks the same. |
| Peers refuse a new incarnation until the old connection closes | After a power loss the old connection stays open for up to 30 s. |
| **Peers ping the old incarnation, and refuse the new one if it answers** | A normal restart costs nothing, because the old socket is closed. A power loss costs up to 2 s. |

Recovery already waits for answers from a commit quorum, so a refused copy signs no vote, and consensus needed no change.
The copy exits only when a third of the weight refuses it, because one faulty peer could otherwise stop any node.

A paused original is replaced after 2 s. Its connection is closed at once, where a replaced connection otherwise drains
for 2 s: on waking, the original signs for the blocks that were queued in its sockets, and those votes must reach nobody.

## A signer that restarts

The node read from its signer only after a request, so an idle node found a dead connection with the next proposal, waited
60 s for a reply and exited. That proposal took 70 s. The node never reconnected, because the signer might have returned
with an older journal.

| Option | Verdict |
| --- | --- |
| Probe, and exit at once | Needs a supervisor, and turns each restart of the signer into a restart of the node. |
| A sequence number in the journal | A new journal format for one comparison. |
| The signer returns what it journaled with each reply | Each pruning would send the whole journal. |
| **The node applies each request to a keyless `Signer`, and compares the two journals after a reconnect** | No change to the protocol or the journal. It cannot drift from the real rules, since it is the same class. |

The request in flight may or may not have been processed, so two journals are acceptable. Repeating a request is
harmless: the signer returns the same signature.
