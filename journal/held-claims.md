# Holding claims so that an offender cannot flush them

## Problem

A node held 63 sheets per signer and refused the rest. A faulty node sent 63 sheets for unknown batches, then yes and no to
everyone: its yes decided the proposal, and no proof was recorded. Looking for the same kind found five more ways.
`HiddenOffenseTest` fails on the old code for all but the last, which has no test:

| The offender | Now |
| --- | --- |
| Fills its 192 votes of a window with one offense, to hide another kind | The limit is two votes per kind and view |
| Sends a double vote for a future window, then 16 more votes | Early votes are compared on arrival |
| Gets itself ignored with one bad signature, after which its held votes were never verified | Each held vote is verified at most once, ignored or not |
| Waits for the holders to restart | Claims are written to the disk |
| Sends a vote with a bad signature, so that the valid copy is "not new" | An unverified copy keeps nothing out |

## Options for ballots

| Option | "pad, A, B" | "A, pad, B" | "pad, A, pad, B" |
| --- | --- | --- | --- |
| Refuse when full (before) | Hidden | Proved | Hidden |
| Drop the oldest | Proved | Hidden | Hidden |
| Drop the newest | Proved | Proved | Hidden |
| **Drop the newest, with a separate budget for new ballots on real batches** | Proved | Proved | Proved, if A can count and the padding cannot |

No bounded memory proves every case: with enough distinct real ballots, or for a batch that the holder has not seen, A cannot be told from
padding. The node then treats A as a lost message. Signers take turns in forwarding, so one signer's padding delays only its own claims.

## Options for restarts

| Option | Verdict |
| --- | --- |
| Write only the claims that disagree with the chain | The other claim of an offense usually agrees with it, and may be in no certificate. |
| Fetch the claims back from peers | They do not hold them: that is the problem. |
| **Write every vote, certificate and commit, and the ballots that are still held twice a second** | A replay needs no new logic. About 150 bytes per received vote. The files cover two retention periods. |

A sync per write would add two syncs a second to every node for claims that almost never matter. The log is synced only when a claim is passed on
or becomes evidence, so a power loss drops at most claims that nothing had made suspect.

## Cost

In profiles of two of 64 nodes at 3,000/s, the `evidence` package took 2% of the samples, and writing the log under 1%. While leaders were failing it took 8 to 10%,
a third of it for forwarded votes, which upcoming leaders verify on the replica thread. They now check 16 forwarded nullify votes a second instead of 128, besides
any that proves an offense. That change was not profiled again.

## Sets in the names of other nodes

A reading of every message field found that the budgets were per signer, while anyone could fill them: a held set was not verified
until something depended on it. `ExtremeFieldTest` confirmed three effects of one faulty node.

| Effect | Before | Change |
| --- | --- | --- |
| One forged set per signer exceeds that signer's 48 KiB, since the newest item may | 2.2 MB for 15 sets | A set that does not fit is verified on arrival |
| A leaf with one ballot at position 4,095 takes 3 bytes to send and 1 KiB to hold | 411 KB for one set | Such a part builds its sheet on demand |
| Forged sets take the turns in forwarding until a real one has expired | **A split offense among 70 nodes was not proved in 40 s** | A relayed set is verified before it is forwarded, and one forgery discards all that its sender has relayed |

Verifying every relayed set on arrival would be simpler, but would double a leader's signature checks on its busiest path. Verifying
only before forwarding, without naming the sender, would let one node put 100,000 checks into one maintenance run at 600 nodes. Naming
the sender opened a new way to hide: relay a real set first, then forge, and the real set goes too, since its second copy was dropped
as a duplicate. A copy from a second sender therefore causes a check. Neither alternative was built or measured.

Until [a later fix](forged-sets-fill-budgets.md), forged sets that fit filled every signer's budgets for up to the retention period when they came in `Claims`, and the heap use of a
part on an unknown batch is about three times its charge. Hundreds of faulty signers can still take many turns with valid sets.

## Conflicts that only the chain holds

Ballots were compared where a `Ballots` message arrived. Three paths went around that, and each put a yes and a no of one node into the
chain without an offense entry: an escalation, valid BLS shares in sets whose Ed25519 signature is invalid (an aggregate needs only the
share, and the comparison needed the set), and a faulty leader that records what nobody else received.

| Option | Verdict |
| --- | --- |
| Verify each set's signature before pooling it | Closes one path of three, for 600 more signature checks per unanimous batch |
| Compare each committed leaf with the tally in `consensus` | A second pass over 127,000 leaves a second, and a boundary block's state has no old tally |
| Refuse a block with a conflict | Changes the validity of blocks |
| **Execution reports the ballots that it did not count** | It already knows that a leaf added fewer ballots than it holds, so honest blocks pay one comparison of two integers per set. |

For a conflict, each node reads the counted claim from its store, once per offender. That read stopped after 32 blocks, which an offender
could exhaust with blocks that match the index by position and by signer separately. A read of one position now has no such limit, since at
most one block per node adds a ballot there.

A leaf on a closed or unknown batch, or past the end of its batch, counts for nothing, and no tally remembers it. Its set is held like a
received one, for the retention period. Comparing such leaves without a limit would need memory or reads that a faulty leader controls.

## Reading stored blocks for a comparison

A held leaf on a closed batch or of a closed epoch has no tally, so its signer's recorded ballots are read from the blocks, 8 leaves twice
a second. That looked small. After an epoch change under delayed votes, a profile of the heaviest of 126 nodes showed 83 to 168 ms of
each second in these reads, for 30 s. The sets in flight at the boundary have thousands of leaves, they are all forwarded to the heavy nodes,
and one leaf's signer has ballots in a dozen large blocks. The 8 reads were also one task of the worker that verifies blocks.

Holders now compare their sets with the tallies just before the boundary block resets them. A read is one task, and a pause of 30 times
its duration follows. Forwarded leaves go last, since their first holder compares them too.

## A proof that a crash erased

`bin/faults run --seed 2 random` failed `offenses_proven` on `ffd45845`, on a loaded machine. The double signer sent its yes and its no
to disjoint nodes, the epoch ended about 150 ms later, and all seven nodes were killed 306 ms after the sending. The signer repeats an offense only
within its epoch, so the ledger never got that entry. The other 31 entries were there, and no other check failed.

By the timing, no holder had written its set yet: the log is written twice a second. That was not confirmed by a test, and the fault was not
fixed then; kill-erases-double-ballot.md has the fix, which also replaces the rule for syncs above. The check is unchanged.

| Option | Assessment, not tried |
| --- | --- |
| Append each set to the log on arrival, without a sync | Survives a kill, and leaves a window of one write. A leader would write every set that it gets. |
| The same only for sets that no relay or leader role explains, and all sets at an epoch's end | Cheap, but an offender can address the leader. |
| Count an offense only once an honest node has acknowledged it | Some window always remains, so the promise and the check need such a definition too. |
