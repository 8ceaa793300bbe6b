# Several changes in one proposal

## Problem

A file that doubled every weight should change no share. It went out as one proposal per row. The heaviest row, applied first,
gave its node a third of the weight and was superseded, so that node fell from 20% to 11%. A table of 514 changes took 9 epochs,
each under shares that nobody had proposed. A proposal also had no place for a reason or a start date.

## The layout

Members hold signed files, so old proposals had to keep their bytes and IDs.

| Option | Result |
| --- | --- |
| A type `bundle` whose JSON value lists the changes | Rejected. 600 weights need about 40 KB of JSON against a 16 KiB value, verifiers would have to parse values to find the threshold, and an existing policy with `default: yes` would approve it unseen. |
| Separate proposals under one set signature, applied together | Rejected: 600 tallies that must agree, and a new state for "approved, but waiting for the others". |
| A new layout for every proposal | Rejected: two layouts for one content give it two IDs, and every client would have to change. |
| The old layout, with a marker before it and an extension after it, only where needed | Chosen. The marker is a zero byte, with which no old encoding starts. A plain proposal has exactly one encoding, and the decoder reuses the old path. |

A weight change of `node-0000` costs 36 bytes as a further change, so 600 take 22 KB. The limit of 128 KiB holds 2,048 with IDs of up to 36 characters.

In JSON a single change stays flat, also with a rationale, so programs that read `proposal.key` keep working on what they understood before.
For several changes, `Proposal.key()` throws. Returning the first change would have let a policy or a dispatch
system judge a bundle by its harmless first row. The size accessor went the other way: `valueByteCount()` covers the extension, because
four queues and caches charge by it, and a new accessor would have left any that was overlooked open to 128 KiB at the price of one byte.

An entry had one `key_version`. Leaving it 0 for several changes would have made `history` and `value` unprovable for those keys,
so such an entry has its own tag and lists the further versions, at 8 bytes each.

## Applying it

Changes edit a draft of the snapshot in order, and only the result is validated. Giving each change the snapshot
from before the proposal would let a region update restore the weight that an earlier change of the same node had replaced.

The threshold of `charter_change` follows the highest type. Two proposals in one block that raise a type to 90 and lower it again leave
90 when applied one by one, but 80 when the boundary replays the pending list at once. Every node would have agreed, on a result that depended
on block boundaries. The implied raise is now an explicit edit in the list.

A dry run used to run on the replica thread. With up to 2,048 key reads and a pairing check per added node it now runs on a query thread, on
a copy of the pending changes. An address or region update no longer repeats the node's proof of possession.

## The file without `--atomic`

| Option | Result |
| --- | --- |
| Keep separate proposals, and warn | Rejected: the wrong table still commits. |
| Refuse the file | Rejected: scripts that worked would stop, although their intent is clear. |
| Merge all governance rows | Rejected: a ban at 75% would silently need 80%, and unrelated bans could not be voted apart. |
| Merge the weight rows | Chosen. The report keeps one row per line. Files that were already signed stay separate, and `submit` warns. |

## Membership values

`membership remove-node north-2` printed `{"action":"remove_node"}`, and the ledger took the target from `--key` alone. The value now names
its target, and the ledger compares the two. Making the name mandatory would have invalidated signed files, so it is optional.
A check in the command only would not have covered values that are pasted into a file or sent by another client.
