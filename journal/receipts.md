# Receipts

## Problem

A receipt must verify from the genesis alone and refuse a change to any field. With independent votes it holds about 600
Ed25519 sheets, which is 30 ms of checks and 80 KB, and a load generator must verify thousands a second.

## Sharing

Receipts of one batch share their ballots, and receipts of one commit share their head. A bundle holds each once, and a
receipt is verified as a bundle of one, so there is one code path. The verifier caches heads by their whole content, and
ballot records by epoch, opening hash and record.

A plain memoizing cache would make concurrent threads wait on the same record, one after the other, for the whole 30 ms.
Here a thread runs each check that nobody has started, and waits for the others only at the end.

| Per receipt on one core, batches of 240, `StorageBenchmark bundles` | Size | Decode and verify |
| --- | --- | --- |
| Unanimous, 1 per bundle | 2.4 KB | 78 to 112 us |
| Unanimous, 16 per bundle | 1.5 KB | 65 to 96 us |
| Independent, 1 per bundle | 80 KB | 336 to 377 us |
| Independent, 16 per bundle | 6.6 KB | 195 to 274 us |

The floor is 50 us for the member's signature, plus up to 125 us as a receipt's share of 600 sheets. So 20,000 receipts/s
need 2 cores when unanimous, and 4 to 8 with independent votes.

## Content that nothing signs

Each field must be covered by a signature or a hash, or be refused as redundant. Three were not at first:

- **Ballot records that count nothing.** A repeated or late record is authentic, so it needs its own rule: each record
  must add a ballot.
- **The changes of an epoch transition.** Only their result is hashed, so a change that a later one overwrites could be
  edited freely. Transitions first listed the passed changes in ledger order. They now hold the canonical difference of
  the two snapshots.
- **JSON spellings:** uppercase hex, `101.0`, `null` or -1 for an absent field, and unpaired surrogates, which Java
  encodes as `?`. The forms are therefore read by a strict field reader, not by data binding.

Records with disjoint signers can still be reordered. Their chain order is not committed to, and the result is the same.

## Epochs

After 1,000 epochs a receipt from the genesis has 1.18 MB and takes 2.6 s, which is a pairing check and a snapshot hash
per epoch. From a trusted head of the same epoch it has 5.6 KB and takes 6.9 ms.
Clients name their known epoch, so they pay for each transition once.
