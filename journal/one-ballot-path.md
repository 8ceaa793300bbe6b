# One ballot path

## The problem

Rules version 4 had been built beside versions 1 to 3 (rules-4-integration.md), so `consensus` held two casters, two pools, two part formats and
two proofs of a restart, with an interface over each pair. It had 30,325 lines, and the target was the 19,004 of `2ccc73b2`.

## What a node does under an earlier version

| Option | Result |
| --- | --- |
| Vote and build as before, until an operator consents | Keeps the whole old path |
| Build only the upgrade | A notarized block without a finalization then blocks every read until the upgrade, and an idle ledger has no recent head |
| **Build the upgrade, or a block without inputs** | Chosen. It needs 15 lines in `Proposer`. |

The first attempt allowed empty blocks under version 1 too. There an empty block is the boundary to version 2, so a commit quorum changed the rules
without the consent that the charter demands. The simulator's invariant caught it. Version 1 now gets only the upgrade and tail blocks.

A block with old inputs is executed only once it is certified. That one rule finishes what a release left notarized, denies a faulty leader new ballots
that no node would examine for offenses, and replaces the limit on expiries with its flag, its ledger method and its reason to nullify.

Consents went only to the leaders. An idle leader could then withhold the upgrade for ever, and only leaders knew which weight was missing. Sending each to all nodes
twice a second would cost 1,200 messages per node and second at 600 nodes. Each now goes to 32 further nodes per round, which reaches 600 in 10 s.

## Restarts before the upgrade

Keeping rejoin records for the old epoch would have kept their submitter, limiter, nonces, pool and signing request, and a builder of old inputs. Without
them a node resumes from its journal, by the rule that already applies after a restart of the whole cluster. The cost: in an old epoch it does so after 4 s without a commit
even if the others could go on without it. A node without a journal consents, and votes after the upgrade.

The audit of ballots in the journal is gone, since a fence voids earlier records. While it remained, it called every converted journal stale.

## Readiness

A node that had resumed was ready before it could cast a ballot. It is now `fencing` until then. "Not ready whenever the fence is missing" was rejected: a node signs
a further fence only for a ballot, so an idle cluster whose signers had all restarted would have refused every submission.

## What the deletion nearly lost

The old sender measured its round trip when its ballots missed two windows, and the new caster did not. The first port compared the last window to which a
record had been sent, and found 6 of 10 slow nodes, because each handoff resends. Comparing the first window finds all 10.

## Lines

| Package | `2cc892d0` | After |
| --- | --- | --- |
| `ballot` | 3,650 | 0 |
| `evidence` | 4,652 | 2,931 |
| `signing` | 1,002 | 445 |
| `dissemination` | 2,256 | 1,865 |
| `recovery` | 1,404 | 1,021 |
| `protocol` | 1,409 | 1,128 |
| `ordering` | 2,322 | 2,052 |
| `mempool` | 1,848 | 1,669 |
| The root; `EpochInstance` | 1,916; 706 | 1,738; 345 |
| `casting`, `records`, `ballotsigning` | 4,565 | 4,713 |
| The rest | 5,301 | 5,166 |
| Total | 30,325 | 22,728 |

The target is missed by 3,700 lines. It assumed that the new path would fit in the space of the old one, but the three packages of version 4 are
larger than `ballot` was, and the last release had already grown to 23,813. A search for members without a caller finds nothing more. What remains is
behavior with a measured reason, such as block gossip, the detection of stalled leaders and forced recovery, and none was removed to meet a count.
