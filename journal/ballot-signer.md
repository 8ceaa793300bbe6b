# A ballot signer that does not trust its node

## Problem

The signer of rules versions 1 to 3 takes its node's word for openings, time and releases. Two tests show a node that gets a second choice
signed (`signer-signs-changed-choice.md`). Version 4 signs choices by proposal number, and a number means different proposals on different
branches, so the signer must know the chain. It must also return from a day's outage quickly: that is 1.4 million blocks at 60 ms.

## How much of the chain the signer sees

| Option | Cost after a day | Verdict |
| --- | --- | --- |
| Every block, executed | The node's own replay | The only option that can verify a blank tally. It makes the signer a second node. |
| Every header, linked by parent hash | 1.4 million headers of about 400 B | Linear in the outage |
| Transitions, one head, and header log paths | One pairing check per epoch, one for the head, and a path per open question | Chosen |

The first two were estimated and not built. A test catches up over 3,000 blocks and three epochs with four requests and one write.

The head is not journaled. Each start needs a fresh fence, whose block is above every block that existed before the nonce, so an old head
cannot help a lying node. Finalizing therefore writes nothing. The epoch is journaled, with its snapshot, because a signer that walked from the
genesis at each start would trust retired keys again.

## What a compromised node can try

| Attempt | Without the check | Check |
| --- | --- | --- |
| A forged child whose header log also holds a sibling | Yes at the sibling and no at the child look like one chain: an offense. The model's review found this. | Recompute the log from the parent's peaks |
| A child with another first number or height | One number names two proposals on one branch | Recompute both |
| A low anchor for a number that it had not opened | That record conflicts with one on an abandoned descendant | The anchor must have opened the highest number |
| An abandoned anchor, after its numbers went to other proposals | Two choices under one anchor hash | Only the head's ancestors and descendants are anchors |
| A forged tail header that names a real block | A leaf holds the chain hash, so the path verifies with any height and batch size | Hash the header itself |
| Skip the opening with a later head, then ask by number | The choice is still filed under its opening, and the number looks blank | Unresolved openings block their numbers |
| Show an old fence | A restored signer would sign without a fence between two choices | The nonce is drawn per request, and never stored |
| Claim that deadlines have passed | Choices are pruned early | Only final block time, with the longest legal deadline. The store is pruned after the journal holds the floor. |

Headers that are not final need no leader signature or notarization. A consistent forgery is a branch that never becomes final, and its records are void.

`LyingNodeTest` mixes forks, forgeries, withheld blocks, boundaries, crashes inside writes and restored disks: 16 runs of 3,000 steps.
Its first version missed a planted fault, the removed check of the anchor against the fence, because random requests rarely return to an old anchor.
It now proves earlier anchors again and contradicts their ballots, and all 8 runs with restored disks catch that fault.

### What remains

A signer that has lost a choice, and whose node is compromised too, can contradict a counted ballot that precedes its fence. Options:

- Refuse all numbers before the fence. Every restart would lose the votes on open proposals.
- Refuse them only after a loss. A missing journal is visible, but a restored one is not, and a wiped honest node would lose its votes for up to 30 days.
- Prove the blank cell. The state hash commits to a log of writes, and proves no row.

None was taken, and the manual states the limit.

#### An attempt: the signer reads the blocks

The commit "Try a signer that reads the blocks before its fence after a lost journal" has a prototype that needs no new format. Such a signer refuses a number until its node has shown it every block
from the fence down to that number's opening, linked by hashes, and it journals its own records among them. The position of the scan is not journaled, and the node's index is not verified.

| Check | Result |
| --- | --- |
| `LostChoiceTest` | The signer refuses the second choice, as it should |
| `CastingRestartTest.aNodeVotesOnEveryLiveProposalAfterACheckpoint` | Fails. A node that starts from a checkpoint lacks the blocks, so a proposal that needs its ballot gets no outcome. |
| A rotation of stolen keys | The scan journals the thief's ballots, and the node casts them. Checking each record's key would repair that. |
| Five processes, 210,000 decisions in 65 MB, two wipes | The first manual vote on an older proposal took 11.0 and 15.6 s, against 8.9 and 8.4 s |
| At the peak, by arithmetic | 320 GB of blocks for each day of a proposal's age |

It also misses a restored journal, unless every start scans its downtime. It was removed: it would cost honest members ballots, to spare a node that is already compromised an offense entry for a choice that never counts.
A provable tally was left out of [rules version 5](rules-version-5.md) without being built. Tallies are [written late](tally-write-back.md) because hashing them in each block costs too much, and a proof at the fence needs exactly that.

## Unresolved openings

The model suggested that the head may advance only after every pending opening's height is shown. A node that has installed a checkpoint can lack
that header for good, and its separate signer would never sign again. So the head advances, and only the opening's numbers wait. A node that lacks
the header has no page for it either. If the opening was abandoned, any final header that opened one of its numbers drops it too.

Keeping such choices by number instead was rejected: a choice on an abandoned proposal would be read back, and cast on another.

## A contradiction is returned, not substituted

Signing the journaled choice in place of the requested one would save a round trip. The changed words can exceed a record's 8 KiB, and the node would
get bytes that it did not ask for. The signer returns the differing choices, and the node asks again.

## One nonce per request

The first design drew one nonce per process. A node that restarts beside a running signer then gets a fence that may be final already, and that bounds
nothing about the new node. Each `SignFence` now draws a nonce. The node resubmits the same signed fence.

## Keys and successors

Key rotation already takes a restart, so the signer has one pair of keys, and any epoch without them ends its fence. Choices belong to a voter number.
A journal whose voter has left is cleared for the successor. One whose voter is still in the snapshot is refused, so a wrong key file destroys nothing.
Choices of earlier versions name no voter; only a node of the upgrade's snapshot imports them.

The import is not enforced. Enforcing it needs a proof for every carried batch, which a node may have pruned, and it would prevent no offense.

## Cost per block, as first measured

`bin/test -pl node -am -Dtest=BallotSignerBenchmark -DenableAssertions=false` times one call per block of 180 proposals, with real keys and syncs.
These are the ranges of four rounds of 4,500 blocks with five nodes, on a loaded Xeon virtual machine with ext4.

| Call | CPU time | p50 | p99 |
| --- | --- | --- | --- |
| One vote | 309 to 346 us | 0.46 to 0.54 ms | 1.5 to 2.4 ms |
| With a head, a header and a record | 374 to 489 us | 0.57 to 0.73 ms | 2.2 to 5.2 ms |
| With the record's BLS signature too | 540 to 678 us | 0.70 to 0.95 ms | 2.1 to 4.2 ms |
| The second row in a separate signer, which checks the pairing | 1,607 to 1,664 us | 1.71 to 1.92 ms | 3.4 to 4.7 ms |

The slowest call took 37 ms. The 180 mixed choices are 107 bytes of the append. A record with one choice in each of 2,700 cold chunks takes 14 to 20 ms.
