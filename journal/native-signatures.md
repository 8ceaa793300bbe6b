# Native signatures

## Problem

At peak a node checks 3,000 to 9,000 Ed25519 signatures and about 50 BLS aggregates over 84 to 600 keys per
second, on one core. Any overhead above the native arithmetic comes straight out of that core.

## Measurements

`CryptoBenchmark`, thread CPU time in microseconds, medians of two runs on a shared AMD EPYC virtual machine. The
second run was pinned to one core. Differences below about 30% are within the noise of that machine.

| Operation | Chosen | Run 1, run 2 | Alternative | Run 1, run 2 |
| --- | --- | --- | --- | --- |
| Ed25519 verify | Corretto, cached key | 49, 50 | Bouncy Castle | 129, 96 |
| Aggregate 84 | `blst_p1s_add` | 118, 71 | jblst `P1.add` loop | 243, 102 |
| Aggregate 600 | same | 553, 537 | same | 1684, 821 |
| Verify, 1 key | `blst_p2s_add`, two-pair Miller loop | 1043, 1353 | jblst `P2.add` loop, `core_verify` | 1731, 1162 |
| Verify, 84 keys | same | 1700, 1097 | same | 1611, 1292 |
| Verify, 600 keys | same | 2257, 1442 | same | 3356, 2112 |

Batch addition wins clearly at 600 points. The shared Miller loop should save one loop's squarings, but the
single-key rows cannot show that through the noise. Aggregating one signature is slower than with jblst (7 to 11 us
against 3.5), because of the arena and the downcalls.

## Decisions

- **Ed25519 keys are cached by value.** A cache inside the key object was the first plan, but a proposal carries its
  member's key, so every decoded proposal has a new object. BLS keys live in snapshots and cache their point in the object.
- **Corretto's Ed25519 key factory is switched on.** It is off by default, and keys would be imported on every call.
- **Verification includes the prime-order check of the key.** With it, cofactored and cofactorless verifiers differ
  only on R, which is easy to specify. Corretto has no such check, so Bouncy Castle does it, once per key.
- **No Ed25519 batch verification.** Corretto has none, and a randomized batch equation needs the cofactored rule.
- **Native memory comes from a confined arena.** Critical downcalls on heap arrays would avoid copying 115 KB of
  keys, but would block safepoints for the length of a pairing. Not measured.
- blst's deserializer chooses the encoding by a flag bit, so 48 compressed bytes followed by any 48 bytes parse as
  a 96-byte signature. The flag is checked against the length.
