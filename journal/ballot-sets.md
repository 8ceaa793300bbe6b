# Ballot sets

## Problem

A node signed one sheet per batch, and signed it again for each later answer. When 30% of the answers arrive 1 to 5 s late,
about 53 batches await answers at any time. 600 nodes that sign each of them 4 times a second make 127,000 signatures a
second, and one core checks 23,000. Three more faults had the same roots:

- A node could record one sheet per ballot. The state and the receipt builder then read all of them: 641 records and 58 MB
  of allocation for a receipt that needs 17.
- An answer after the outcome was dropped, so the slower opponents of a proposal looked absent.
- The caster and the pool walked all open batches on the replica thread.

## Design

A *leaf* is a node's new choices on one batch. A *set* is a Merkle tree of up to 256 leaves under one Ed25519 signature. A
receipt holds the leaf and its path. [docs/internals/ballots.md](../docs/internals/ballots.md) has the rules.

Computed per node and second, for 600 nodes and 3,000 decisions a second:

| | Sheets | Sets | Floor |
| --- | --- | --- | --- |
| Signature checks | 127,000 | 2,400 to 3,300 | 600 nodes, at 4 or 5 a second for the latency |
| Leaves to hash | None | Up to 127,000 | None |
| Ballot bytes in blocks | Over 16 MB | 1.85 MB, at 770 B per set | 450 KB, at 2 bits per ballot |

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a leaf names its batch | The opening hash. A block lists each hash once, and a leaf holds an index. | The height is as short, but a verifier would need the chain, and an abandoned block has the same height. |
| A leaf's choices | The shorter of a sparse and a dense form, so that each leaf has one encoding | A full vector: 64 B for the 2 or 3 ballots of a late leaf |
| When to aggregate | A node always sends a set, with BLS shares where others may sign the same. The leader picks the form. | A sheet mode and a set mode. The node would have to guess before it knows the others' votes, and sign again after a wrong guess. |
| The bound per signer | A token bucket in the ledger, with a surcharge for bytes that bring no new ballot | Refusing any record that is large for its new ballots. An honest set is such a record once another leader has recorded part of it. |
| State rows | Only the new ballots, compacted at 256 rows | The signed records, which let a signer decide how much the state grows |
| The receipt index | The positions and signers of each block's ballots | Reading all records of the batch |
| An invalid share in an aggregate | Bisection, with at most 24 checks per block | Recording all sets whole: one faulty node would spend everyone's tokens. |
| A choice after its batch has closed | A late record by proposal ID, with a sequence number and no other state | Without the number, anyone could replay a record and spend its member's quota. |
| Decided batches at an epoch boundary | They stay for their 10 s | Late records: 33 B per ballot instead of 2 bits, from all nodes at once |

## Pace

This section and the next describe `a46afe3`. [ballot-path.md](ballot-path.md) replaced its pace, pool and relays.

A node cannot see whether its sheets will aggregate, but it sees what became of its last sets. It keeps a moving average of
the share that was recorded whole, and waits that share of its token interval. Unanimous nodes therefore sign at once.

| Change, in the cost model with 600 nodes | Latency p50, p99 | Cost |
| --- | --- | --- |
| Independent votes as sheets | 425, 547 ms | |
| As sets, every 1.5 token intervals | 388, 529 ms | 302 sets per block |
| Every token interval | 389, 494 ms | 408 sets per block. A real leader cannot afford them; see below. |
| **Every 2 token intervals**, with the other changes for the leader | 438, 597 ms | 253 sets per block |
| Delayed votes at 3,000/s, every 1.5 token intervals | 314, 465 ms from the deciding answer | 278 sets per block, 668 B per decision |
| Delayed votes at 7/s, small batches held for 1,350 ms | 139, 214 ms | 1,593 B per decision |
| **Held for 400 ms while a proposal is open** | 151, 211 ms | 2,041 B. The longer hold would delay the replacement of a leader that omits ballots to about 2.5 s. |

Unanimous votes (278 and 359 ms before, 278 and 364 after) and blocs (337 and 446, then 340 and 447) did not change with sets. The byte
counts are those of block records, without index rows.

## The model missed the leader

The model charges for signatures, messages and bytes. It has no JIT compiler, and charges almost nothing for the pool and for
evidence. On machines, followers kept up and the leader's one thread did not. The delayed pattern at 3,000/s on 64 one-core
nodes in three regions, one run each:

| Commit | Change | Proposals with a receipt | p50, p99 from the deciding answer | Nullified windows | Median core |
| --- | --- | --- | --- | --- | --- |
| `e024013` | | 33% | None | 51 in 40 s | 63% |
| `69fbb61` | Followers check signatures in lists | 34% | None | 54 in 40 s | 53% |
| `a73d1ff` | | 67% | 3,112 ms, none | 12 in 24 s | 66% |
| `3486ddc` | The list below, and senders no longer blame a leader with a backlog | 99.98% | 577, 2,234 ms | 3 in 24 s | 74% |

A set cost the leader 140 us: 50 to verify it, 47 in evidence, and 30 to admit and add it. It needed 97 ms (p50) to 197 ms (p90)
to build and sign a block. Proposals waited for 4.7 s, their senders nullified the window, and the next leader got every set in
flight again. Tokens had been sized for 600 nodes. With 64 they allowed a set every 10 ms, and nothing slowed a node whose
leader was behind. These changes were not measured apart:

- A node waits at least 60 ms between sets, and 2.5 token intervals for deferred choices.
- The wait grows with the number of its sets that are not final, so the same ballots reach a slow leader in fewer sets.
- Leaders and relays check sets in lists, at about 18 us each instead of 50.
- A leader stops adding sets after 40 ms, so that each block can take proposals.
- Only ballots on open proposals count toward a signer's limit per block. In the model, the backlog of a 30 s pause then
  cleared in 5.3 s instead of 8.3.

With 600 nodes, `d854cc1` had a p50 of 1.4 s under unanimous votes, made 1,750 decisions a second under independent votes, and
collapsed under delayed ones. The median node used 0.4 of a core. Slow blocks held 1,000 proposals and 500 to 900 sets, and loops
over the single ballots of such leaves took about a quarter of the leader's thread. The sparse form had been written for leaves of
2 or 3 ballots, and dense leaves shared its code. They are now copied and compared by bytes, and whole sets come every 2 token
intervals. Resent copies of recorded sets had also been checked again at each block for 5 s.

With these changes and others to ordering and evidence, `4293754` had a p50 and p99 of 476 and 780 ms under unanimous votes, 571
and 1,672 ms under blocs, and 707 and 1,186 ms under independent votes (600 nodes, one run of 30 s each). The model, which had no
such bottleneck, got slower meanwhile: 343 and 436 ms under unanimous votes. Which change caused that is not known.

## Other wrong guesses

| Guess | What happened |
| --- | --- |
| Receipts can use the cache of decoded blocks | A late proposal's ballots are in some 50 blocks, and each decoded block holds 10,000 leaves. Receipts took 130 ms per block. From packed sets with their trees they take 18 to 21 ms. |
| Iterating over a leaf's ballots dominates execution | A single pass gave 12.8 ms per block instead of 13.5. The profile points at the tally's one vector per node. |
| A batch can end with its epoch once it is decided | In 9% of timely random runs, a ballot that was in flight at the boundary was lost. An invariant of the simulator found it. |
| Evidence can index each leaf as it arrives | An estimated third of a leader's core. Fresh sets are now held as they are, and indexed only if no block records them. The first version of that missed two conflicting sets that were both recorded. |
| Valid shares have a valid sum | Three nodes whose BLS keys sum to zero have valid proofs of possession and valid shares, and their aggregate is the identity, which verifiers refuse. Bisection found each half valid, the leader proposed the sum unchecked, and every honest leader's block was invalid from then on. |
| A time of 0 means long ago | The simulator's monotonic clock can be negative, like `System.nanoTime`. |

## Open

- Execution takes 12.5 to 14.2 ms per block of 10,300 leaves. One flat array per tally should cut it.
- The leader handles every set on its one thread, beside the proposals. Relays could merge the shares of their groups.
- The cost model needs a charge per set and per ballot in the pool before it can predict the leader.
- The model has not run 600 nodes with a backlog or an epoch change under delayed votes. Without either, it needs over 12 GB.
