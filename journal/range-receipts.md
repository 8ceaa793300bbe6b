# Receipts of rules version 4

## Problem

A range record signs choices by proposal number under an anchor, and names no epoch. So a receipt must show three new things: that the number
meant this proposal to the signer, which keys were the signer's, and which of an aggregate's signers count. Under delayed votes one proposal has
about 450 records with up to 100 anchors, and each record holds 150 other ballots. Receipts of version 3 also held every transition since the genesis.

All figures are from `RangeReceiptBenchmark`: 600 nodes, 150 proposals per block, 20 blocks a second, paths of trees with 660 million entries and 190 million
headers, seed 1. They are per receipt, in CPU time, on three cores of a machine with a load of 10 to 60. Its traffic is synthetic: it has no hinged and no
expiring proposals, and its independent votes all arrive in one block. [receipt-cost.md](receipt-cost.md) continues with real storage and many connections.

## Roofline

A client must check each signature once: 45 us for Ed25519 with the library, and 1.05 ms for an aggregate. It must receive each record once.

| A client of all 3,000 receipts/s | Signatures per receipt | Their time | Measured beside them | Bytes |
| --- | --- | --- | --- | --- |
| Unanimous | 1 member's, 0.013 aggregates | 55 us | 4 us | 797 |
| Independent | 1 member's, 4 records | 217 to 253 us | 28 to 34 us | 1,245 |
| Delayed | 1 member's, 3.8 records | 219 to 240 us | 72 to 102 us | 2,305 |

Signatures are 70 to 95% of the client's time, and run on the common pool. The rest under delayed votes is 450 references at about 130 ns each, to records that are spread over
some 100 MB of heap. Flattening a record into one array should save part of that; it was not tried.

| Receipts on the connection | Unanimous | Independent | Delayed |
| --- | --- | --- | --- |
| 3,000/s: bytes; node's selection and encoding | 797; 5 us | 1,245; 24 to 28 us | 2,305; 48 to 58 us |
| 150/s: the same | 1,225; 10 us | 10,370; 62 us | 18,846; 170 to 230 us |
| 150/s: the client's time | 0.34 ms | 3.9 ms | 3.6 ms |
| 2/s: bytes; node; client | 2,747; 0.05 ms; 2.2 ms | 62,378; 0.26 ms; 25 ms | 109,611; 2.5 ms; 22 ms |
| Alone: binary; JSON | 2,756; 6,763 | 68,182; 226,397 | 129,930; 334,848 |

The first two columns were measured before the last three steps below, which concern delayed votes.

## Tying an anchor to the opening

| Option | Cost | Verdict |
| --- | --- | --- |
| Show that all anchors are in the head's header log | One shared proof | Unsound: a faulty quorum can sign a log with blocks of two branches. The proof must run down from the hash that the voter signed. |
| A path from each anchor to the opening | 450 B of header and about 500 B of path per anchor, and no other batch can share the path | Twice the bytes of the next |
| All headers from the opening to the highest anchor | 450 B per block | Unbounded for a manual vote |
| **Link each anchor to the next lower one, by `parent_hash` if adjacent, else by a path** | A lone delayed receipt has 32.4 anchors on average, and 0.7 of them need a path | Chosen. A signer has executed its anchor's chain, so descent is transitive. |
| Also fill gaps with headers that the connection has | 2,248 B in place of 2,305 at 3,000/s, 1.5% at 150/s | Built in `3b589efc`, and removed. The guess was that paths would dominate, but the anchors of 450 records leave few gaps. |
| Hash the header in two levels, so that an anchor takes 80 B | Would save 12 KB of a lone receipt's 130 | Not built: it changes the header hash for 9% |

A first version of the header's leaf used the boundary block's hash for a tail block. A forged tail could then carry any other fields into a proof. The leaf now
uses the header's own hash, and `trusted/receipt-tail.json` tests that.

## Sharing on a connection

| Delayed votes | 3,000/s | 150/s | 2/s |
| --- | --- | --- | --- |
| Records are shared within a bundle only | 32,850 B; 124 us to write, 276 us to read and verify | 66,691 B | 119,411 B |
| A table that keeps values for 2 s | 3,147 B | 24,309 B | 111,998 B |
| **For 10 s** | 2,248 B; 22 us; 82 us | 18,567 B | 109,421 B |

These rows include the filled gaps. The table is first in, first out, and the sender says how many values to drop, so the two ends cannot disagree. It is bounded in estimated
memory, because a record of 4 KB can decode to 50 KB. Dropping by age too keeps a client of two receipts a second from holding 96 MB of stale records.

An item names its records, as runs of indexes. Without the references the client would search the table itself, and its work would no longer be linear in what it has received.
A run makes the 600 records of an independent block cost 5 bytes. Paths of one bundle are one partial tree, so consecutive entries need almost no hashes.

A record remembers the epoch in which it was verified. Looking up a fingerprint for each reference instead would hash 450 records per receipt. Fingerprints remain for the first use, so that
connections share their checks. The mark is set only after the check, so a bundle that is verified before the one that brought its records checks them itself.

## Finding the records

The state keeps only the hash of a decided column, and late ballots change the page. So the selector counts again: first ballots in chain order, until the entry's weights are reached. It drops a ballot if its voter
had other keys at any time up to the weight epoch. Comparing only the two ends is wrong for a voter that returns to its old keys.

| Selection under delayed votes | 3,000/s | 150/s | 2/s |
| --- | --- | --- | --- |
| Search every record of every block | 1,305 us | 1,424 to 1,965 us | 2,731 to 3,342 us |
| Index a block's words after 8 searches (`3b589efc`) | 34 us | 122 to 127 us | 2,752 to 3,378 us |
| **Index them at the first search** | 28 to 35 us | 86 to 116 us | 2,100 to 2,139 us |

The guess was that a node with few receipts should never build the index. It was wrong: a search misses the cache several times per record, and a late proposal's blocks are searched again within seconds.
The index takes 12 bytes per word, about 7 MB/s under delayed votes, for as long as the node keeps the blocks.

The encoder first put each record's anchor into a sorted set, and took 55 us at 3,000/s. With the heights in an array of the block, and a direct-mapped filter before the set, it takes 23 us.

## Size and the ledger's age

| Option | Verdict |
| --- | --- |
| Use a head of the decision's epoch, and start at a trusted head of that epoch | Enough for a new receipt. For an old one, the reader must have kept a head of that time. |
| Follow transitions from the old epoch to the trusted one | Grows, and retired keys can forge a chain that returns to the trusted snapshot |
| **Hold the old snapshot, with a header of its epoch and that header's path in the head's log** | Chosen. It costs a snapshot, about 170 KB at 600 nodes by arithmetic, at any age, and rests on no retired key. |
| Relabel an old record with the weight epoch, where the keys are equal | Would save that snapshot when only a record is older than the trusted epoch. Not built. |

`weight_epoch` is checked against the times of the closing heads only if the proof holds them. Otherwise it rests on the commit quorum, as the times themselves do.

## Tests

`RangeVectorTest` generates the vectors and checks the reason for each refusal, and both verifiers run them. `EngineProofs` proves every entry of the engine's random chains, in bundles and from a trusted head.
One run of PIT on the verifier's classes, with the tests of `core` alone, left 110 of 445 mutants. Many are speed only, or belong to the cases with a trusted head, which the command's tests run.
It also showed real gaps: no vector had a false `proposal_id`, `opening_hash` or `no_weight`, a first record without the offender's signature, or an outcome exactly at its threshold. Those vectors were added.
PIT was not run again, and `core/surviving-mutants.txt` does not list the survivors of `RangeVerifier`.

The edits of a proof that stay valid are known: omitting a late record, repeating a record, and naming another epoch with the same keys. Identify a decision by its entry.
