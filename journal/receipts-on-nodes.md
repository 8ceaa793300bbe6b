# Serving the receipts of rules version 4

## Problem

The proofs existed as a library, with their own types beside `Receipt` and `VerifiedReceipt`. Programs that follow the release's docs name those two types,
and one ledger holds entries of both forms.

## Types

| Option | Verdict |
| --- | --- |
| The client returns `VerifiedOutcome`, the common interface | Every caller changes a type name, for no gain |
| **`Receipt` and `VerifiedReceipt` are sealed interfaces, and the old classes get the prefix `Legacy`** | Chosen. The load generator, the fault recorder and the demo compiled unchanged. Only `Receipt.ballots()` and the constructor are gone. |

The JSON reader selects the form by the field `records`.

## The stream

| Question | Decision | Rejected |
| --- | --- | --- |
| Old entries on a stream | The same frame; a bundle's first byte names its form | A second frame and a second path in the client |
| Sharing whole blocks, for version 3 | Deleted with its frame. It served busy streams, and no node decides under those rules. | |
| The subprotocol | `cirrane.v3` alone. A client of another release gets status 400, and uses plain HTTP as behind a proxy. | Three subprotocols, although an old client can verify no new entry |
| Order in the client | Decode in order, and verify in any order. A bundle with transitions is verified before the next is decoded, and so is one that takes the decoded bundles past 8 MiB. | Passing its transitions to the verifier first: that remembers 64 epochs, so a longer list loses its own start |
| A block that is unreadable in the middle of a bundle | The next bundle drops the reader's whole table | Closing the connection, which moves all of its proposals |
| The epoch at which a bundle starts | The higher of the last head's and the client's last report | The last head's alone: an idle connection falls behind the verifier's 64 epochs |
| A backlog | The archive returns one bundle, and leaves the other indexes | All bundles at once: by arithmetic 600 MB for 1,024 scattered receipts |
| Batches per bundle | No limit, except in a deferred bundle | 16, which splits one block's receipts under delayed votes into up to four bundles |

## Receipts from peers

A pruned node may not know the entry's epoch, so the peer selects the head. The node then verifies from its own snapshot of that epoch, and no longer from the genesis.
Retired keys could sign any head of a closed epoch, so the node requires the ledger root of its own closing head.

## Tests

`ReceiptSourcesTest` proves the decisions of an upgraded ledger through a stream, against each known epoch, and from a peer. `ReceiptCommandsTest` runs the commands on five nodes.
