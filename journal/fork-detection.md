# Detecting a fork beyond the fault bound

## Problem

A node must halt on two conflicting finalizations. The first detector compared a certificate with the hashes of the last
1,024 blocks of the current epoch. `DeepForkTest` showed that neither side halts if the shorter branch has changed epoch:
it drops the other side's certificates as old, and the other side cannot verify those of the new epoch.

## Options

| Option | Result |
| --- | --- |
| Keep the hashes of closed epochs too | Not built. A certificate has a view and no height, and above the boundary view it may belong to a tail block. The failing case has exactly such certificates. |
| Verify catch-up segments of earlier epochs | Not enough. The side in the later epoch sees no reason to catch up, and the other side asks above its peer's height. |
| Put the head in each heartbeat | Not built. It adds a header to hundreds of the leader's messages, and a stalled branch may have no leader. |
| Each node sends its head to one random peer a second, and the receiver compares it with its store | Chosen. A recent head costs one hash and a set lookup. |

The comparison reads the store on a worker, for at most a tenth of its time, and verifies a head's signature only after
the headers conflict. A certificate without a header is located by bisection over the stored heights.

## What failed on the way

- A halting node sent only the two certificates. The shorter side could not tell them from progress, and the halted node
  no longer served blocks (1 of 11 cases). It now sends its headers from the disputed block up to a head.
- Nodes with different snapshots of one epoch ignore each other for invalid signatures. Announcements are exempt.
- Both branches can make the same weight change, and then share a snapshot without sharing a boundary block. The two
  finalizations can then be of different epochs, so `fork.json` gives the epoch of each.

## Consequences

Both sides halt in all 11 cases. The keys of a commit quorum of any past epoch could halt the network, until
[a later fix](retired-keys-halt-nodes.md). Two finalizations of different views name nobody: an honest node may sign
both, and the nullification that would complete the proof is not stored.
