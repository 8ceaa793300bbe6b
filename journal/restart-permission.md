# One function decides whether a node may sign

A review of 0.2.0 produced a fork, a stale read and an accused honest node, each with under a third of the weight faulty. All three
came from paths beside the restart rules: `Recovery` entered its final state from three methods, each with its own guards, and
never left it. Now `RestartRules.decidePermission` takes the basis of the recovery, the journal's state and two epochs.
`Recovery` asks it before each transition, and again whenever a ballot or a barrier answer is due.

## A ledger below its journal

An 18% node restored a backup of epoch 0 and kept a journal whose floor was in epoch 1. The journal had dropped its votes of epoch 0,
among them the finalize vote that makes a barrier wait for the boundary. With 30% that showed old state and 19% that lagged, it
resumed and completed barriers at height 3 while height 8 was final.

| What the ledger must have reached | Verdict |
| --- | --- |
| The epoch of the journal's latest vote | Halts. A boundary commit is not synced, so after a power loss of all nodes every journal can hold votes of an epoch that no ledger has. Syncing at each boundary would add a disk wait to every epoch change. |
| The view of the journal's floor | Halts too: the floor of a rejoin is written before the ledger is synced. It is also needless. The signers of an epoch's highest finalization have not pruned that vote, and each barrier quorum holds one of them. |
| **The epoch of the journal's floor** | The node could sign nothing in earlier epochs anyway, so the rule costs no liveness. |

## Proof that arrives late

An answer that exposed a lost vote after 5.2 s was dropped, since the node had resumed after 4 s. On an idle ledger the view was
still open, and the node then signed a rival block.

The difficulty is to tell a lost signature from one of the running process.

| Option | Verdict |
| --- | --- |
| A longer wait | Moves the limit, and slows every restart that the cluster needs. |
| Ask the signer | One more request type and a round trip for every certificate, for ever. |
| Mirror the whole journal in the replica | Doubles the work for each ballot set, for ever. |
| Rejoin after every resume, which ends the doubt | Each start of a whole network would write blocks and end a window. |
| **Record this process's signatures until no earlier process can have got further** | A committed block whose time is 4 s after the start did not exist for an earlier process, so the audit ends one window after it. In steady state it costs a comparison per certificate. |

An exposure disables the voter, marks the journal stale and starts a rejoin with new nonces. One more path turned up: the pruner
raises the journal's floor after a ledger sync, and a new floor clears the stale mark. It now asks again when the sync has ended.

## The first start

`--first-start-until` was meant to stay in a manifest. A 9% node that lost its volume within that period started a second journal,
and finalized a second chain with 27% that were faulty and 31% that had been cut off.

| Option | Verdict |
| --- | --- |
| A shorter period | The same fork, less often. |
| Wait for answers from all nodes | One faulty node then prevents the start, and it can still hide the only proof. |
| A command that writes the journal on the volume | It invites an init container, which is the same setting under another name. It also needs the volume while the node is stopped. |
| **A request to the running node, kept in memory** | Nothing repeats it. The node discards its answers and asks again, because the earlier ones were compared with no journal. |

The old option is still parsed, and only warns, so that an upgraded pod with an old manifest starts.

## An overstated window in a forced recovery

A forced node ended every window up to the highest that any witness reported. A 1% node that added 64 cost 334 s in the simulator.
The proof needs only some set of witnesses, so the node now takes the lowest window under which the reports still form one: 4 s.
A liar that the set needs could as well stay silent, and the remedy is the same, a lower tolerance.

## Replayed rejoin records

A node's records cause 16 blocks in a row, and then one a minute. The limiter recognized the last 32 committed nonces, but a node that
waits through a stall signs one record a second. A 1% node replayed those, used up their signer's budget, and kept it from becoming ready for
300 s.

| Option | Verdict |
| --- | --- |
| Remember more nonces | Most of the replayed records had never been committed. |
| Take a record only from its signer's connection | A faulty leader still puts old ones into its own blocks. |
| A time in the nonce | A node with a wrong clock could not rejoin an idle ledger. |
| **The signer's finalized view in the nonce** | One commit makes all earlier records obsolete, for 8 bytes of state per node. No signed format changes, and 192 bits stay random. |

## Why the model and the simulator had missed all three

Both started every node with a journal, and damaged a ledger and its journal only together. `VolumeScenario`, `first-start.pml` and the new
transitions of `barrier.pml` and `resume.pml` now find each fault when its fix is removed. What went wrong on the way:

- Random partitions rarely cut off exactly the damaged node, a lagging one and the faulty one. The scenario now chooses that side itself.
- A lost *nullify* vote shows nothing: the resumed node signs the same vote again. No violation appeared in 500 seeds until the lost vote was a notarize vote.
- The faulty node's own replica noticed the votes of its other disk and stopped, which left more than a third without a journal. It now ignores them.
- Two hours of nullified windows took up to 340 s to simulate, since each abandoned block leaves a ballot set that every tick visits. The hours of an
  outage therefore pass with one running node, after up to 11 minutes of such windows.
- Keeping the audit across an epoch change also kept the wait for silent peers' ballots, which delayed proposals by 6 s in the next epoch. A sweep found it.
