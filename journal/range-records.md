# The bytes of a ballot in rules version 4

## Problem

A ballot of version 3 signs its epoch and its batch, and has three forms. So a boundary voids all votes, a record costs a leaf and a
32-byte table entry per batch, and a double vote is found only by a search of history. At 600 nodes under delayed votes that search took
270 to 400 ms of every second. The format must also last: a change needs every node to upgrade.

## Choices by number

One light node's record covers up to 5 s of openings under delayed votes, with about one ballot per 50 numbers, and a dense run under prompt votes.
The sizes are per 32 numbers, or per isolated ballot. Only the last option was built; the others are arithmetic.

| Encoding | Isolated ballot | 10% no | Unanimous | Decoding |
| --- | --- | --- | --- | --- |
| Gaps as varints | 1.6 B | 32 B | 32 B | One branch per ballot |
| Runs, each dense or sparse | 1.6 B | 8 B | 8 B | A canonical split needs a rule for where runs end, and shifts into the tally |
| **Aligned words in three forms** | 2 B | 4.2 B | 1 B | One word operation per 32 numbers; canonical by counting bits |

A word lists up to 7 ballots, or up to 7 exceptions to yes, or holds its 64 bits. Words are aligned to absolute numbers, and so are the
tallies, so counting needs no shift. `EngineBenchmark` gives 288 B of records per proposal for 600 independent voters and 754 B under delayed votes, with one
record per voter and block. Signatures and record headers are 190 B of either.

## What the message holds

- **The anchor's height as well as its hash.** An offense is judged by the fences between two heights. Unsigned, a holder could relabel one.
- **No voter number.** Equal choices must be equal bytes, or no aggregate forms. The price is that a key which is admitted again can have
  its old records relabelled, so blame needs both anchors at or above the voter's *key height*.
- **The anchor's hash travels in the block**, in a table per part. Looking it up by height would save 40 B per distinct anchor, but a worker thread could
  then verify no part without the state.

## Which anchors the state keeps

| Option | Why not |
| --- | --- |
| Every block since the oldest open proposal | 31 million hashes for a deadline of 30 days |
| A path in the header log with each record | About 900 B per record, for a rare case |
| **The page of the record's highest number, and each voter's latest fence** | Chosen. Both are in the state anyway. |

A record whose highest number has the nearest deadline would lose its anchor while its other ballots can still count. So a page stays 10 s beyond its last deadline. After that the
node signs again what the tally lacks.

## Carried proposals

The first plan was a Merkle list of every open proposal in the upgrade block: up to 2.5 million leaves, a second root in the header, and a second kind of proof.
Instead the header log starts with one leaf per carried batch, and a leaf holds its first number. Decided positions waste numbers, which cost nothing. One
proof form then covers every opening. The conversion happens in the first block of version 4, not in the boundary, so a header's form follows from its epoch alone, and
a ledger that has already passed `rules_version: 4` takes the same path.

## A body of parts

The body hash covers the hashes of the parts, so a follower hashes each byte once, when its part arrives. Execution is a fold over the inputs that needs only the parent and the
block's time. Inputs of different kinds do not all commute (evidence and a contradicting record compete for one entry), so the builder starts a new part whenever the kind changes.

## Wrong first drafts

[The models](ballot-models.md) refuted three:

- A fence named its predecessor by height. A dead process's fence, signed on an abandoned branch, could then land after the live one. It names the nonce.
- The upgrade's finalization was to need the charter threshold. Old software finalizes any notarized block, so that shows no consent, and a commit quorum could finalize a boundary that never gets the threshold. The block holds a signed consent instead.
- An offense needed a token like any record, so an offender could hide by spending its tokens.
