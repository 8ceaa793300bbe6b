# The signer as a separate process

## Problem

Members need to keep signing keys out of the process that faces the network, as a hardware key would.
A commit waits for three consecutive signing steps, so the channel is on the critical path.

## Design and cost

The signer thread already blocks on the journal sync, so it makes one blocking TLS request per batch.
It needs no event loop and no further thread handoff. `SignerBenchmark`, two votes per batch,
alternating rounds, p50 / p99 in ms:

| Round | In process | Loopback TLS |
| --- | --- | --- |
| Cold | 0.82 / 2.17 | 1.26 / 2.99 |
| 1 | 0.73 / 1.36 | 1.13 / 2.30 |
| 2 | 0.72 / 1.16 | 1.12 / 1.94 |
| 3 | 0.74 / 1.43 | 0.97 / 1.97 |

About 0.4 ms per step is small against wide-area round trips. A Unix socket with peer credentials was
not built: it would save part of that, but could not cross machines.

## No reconnection

Requests are idempotent, so reconnecting looked free. It is unsafe: a signer restored from a backup
would return with an old journal, and the node would continue without the recovery that detects a
rollback. The node therefore stops when it loses its signer, and a supervisor restarts it.

It now reconnects if a mirror of the votes [confirms the journal](signer-restart-stops-node.md).

## The genesis

Under rules version 4 the signer verifies the chain, so it needs the genesis.

| Option | Verdict |
| --- | --- |
| A `genesis_file` in `signer.json` | Breaks every configuration, and the ceremony creates a signer's directory before a genesis exists |
| The node sends it once, and the signer stores it | One more file that can be damaged |
| **The node sends it at each connection** | Chosen. Its hash is the ledger ID, which the signer already stores. |

A signer without a ledger ID still trusts its first node. A false genesis then gets only signatures under another ledger ID, and the real one is refused.

One signer batch can hold 65,536 queued requests, or 64 transitions of megabytes each, so the node splits it. 1,024 of the largest result, a status of 33 KB, fit a frame.
