# One choice per proposal

## Problem

In 2 of 12 recorded histories, an honest node's webhook said yes, the proposal passed, two epochs changed, the node
restarted, the webhook said no, and the ledger recorded that too. Ballots conflict only within an epoch, so this was no
offense, but the ledger showed a member on both sides.

The journal kept one sheet per batch, that of the latest epoch. A node does not sign again what an earlier epoch has
recorded and decided, so its first sheet of the next epoch, often a blank reservation, replaced the only record of the
choice. One boundary was enough.

## Options

| Option | Verdict |
| --- | --- |
| Sign all choices again in each epoch, decided ones too | The reservation still comes first, and every boundary would record the decided ballots twice. |
| Read the earlier epochs' ballots from the blocks | Misses a ballot that was signed and is not recorded yet, and reads blocks for the whole backlog after each start. |
| Never choose on a decided proposal after a restart | Simple, but a node that was down loses its dissent on everything that it missed. |
| **The journal keeps a second sheet per batch: the merged choices of all earlier epochs** | No new record type: the earlier sheet precedes the latest one in the file, and earlier releases read that. The signer enforces the rule. |

The earlier sheet keeps the opening of the first epoch in which the journal knew the batch. If that is the batch's own
epoch, or the floor is below the opening block, the journal provably holds every choice. Otherwise the node may have
forgotten one, and its policy is asked only about open proposals. A journal that an earlier release wrote falls into this
case by itself.

## Other paths to a second choice

| Path | Closed by |
| --- | --- |
| An answer is on its way to the replica at a boundary, so the position looks blank and the webhook is asked again. The second answer arrives after the batch has closed. | The policy keeps the states of a batch that it knows. |
| A delivered choice contradicts the journal, loses against it in the batch, and becomes a late record when the batch closes. | The replica drops it on arrival. |
| A ledger of rules version 1 has just passed a boundary, which voids its batches, and the journal releases them. The upgrade then carries them over. The random seeds found this. | The journal releases nothing until the upgrade. What release 0.1.0 has dropped counts as lost. |
| The operator votes late on a proposal on which the node's ballot was recorded only in an epoch before the deciding one. | The check for a late vote reads all those epochs. |

Two cases remained, and neither puts two choices into the ledger. A ballot on a block that never becomes final binds nothing.
And once a batch has closed, the operator could vote late on a proposal whose automatic ballot was signed and never recorded. The journal now [keeps that choice](restart-drops-late-ballots.md).

## Checks

Four real nodes passed 10 proposals that shared batches with open ones, changed the epoch twice and restarted. Release 0.2.0
asked its webhooks again 39 times out of 40, and this version never.

The simulator's `CHANGED_CHOICE` invariant finds the fault in the random seeds with either half of the fix removed, after
about a minute each. `PlantedFaultTest` uses two scripted scenarios, which take seconds. The history checker's
`chosen_once` compares all ballots in the blocks. The devnet rules repeat their choices, so `--delayed-rate` adds proposals
on which the webhook varies its answers.
