# Rejected designs

All of these were rejected on paper, by a cost estimate or a counterexample, before implementation
began. None was built or measured. The target was 3,000 decisions/s on 600 weighted nodes, with
Byzantine weight below one third and signed proof of every breach.

## Ordering protocol

The choice was weighted Simplex: each certificate covers one message, so its signatures aggregate, and
two signatures prove any breach of the signing rules.

| Design | Reason for rejection |
| --- | --- |
| A consensus instance for each decision, with the decision's threshold as its quorum | It needs 3,000 instances per second, and an evenly split vote never terminates. If 22% of the weight is paused, a single 80% proposal stalls every slot after it. Ordering and approval are therefore separate. |
| Tendermint | Nodes can fork the chain by ignoring their locks, and the resulting signatures do not identify them. |
| Linear Jolteon | It has the same five message delays as Simplex with half as many signatures and syncs. However, its timeout certificates cover different messages, and some proofs of misbehavior involve several rounds. It is the first alternative to revisit if syncs become the bottleneck. |
| DAG-based protocols | Each round, all 600 nodes send a block to all the others. |
| Alpenglow, Minimmit | Their fault bound is 20% of the weight, and one third is required. |
| Threshold signatures | A certificate would not show its signers, and each weight change would need a new distributed key generation. |

## Ballots and receipts

| Design | Reason for rejection |
| --- | --- |
| Members disseminate their own batches | A node signs one sheet per batch: 1,400 per second with 140 members at 10 batches per second each. |
| A receipt holds the nodes' attestation of the tally, not the ballots | An attestation carries a commit quorum, so it cannot prove a threshold of 75% or 80%. |
| A proposal is tallied under the weights of the epoch that opened it | Proposals can stay open for weeks, and a banned node would keep its vote on them. |
| Several batches share an opening header | A sheet for one batch is then valid for another, and replaying it makes an honest node look like an equivocator. |
| Voters reject a block that expires a proposal but omits a ballot they hold | A node of weight 1 could send its ballot to everyone except the leader and have each honest leader's block rejected. |

## Epochs, reads and recovery

| Design | Reason for rejection |
| --- | --- |
| Propose the boundary block again until it is finalized | Its view can end notarized but neither finalized nor nullified. The next block must then extend it, so a second proposal of it is invalid and the chain stops. |
| Send a finalize vote only together with the next notarize vote | Finalizing a block would always take another block, so an idle cluster would never stop producing them. |
| Journal the finalize vote without its notarization | After all nodes lose power, none can report that view to a barrier, although a client may hold its finalization. |
| Complete a barrier when it reaches the epoch boundary | The next epoch's quorum need not intersect the old one, and may already have committed more. |
| Never vote after a restart until a rejoin is final | If a third of the weight restarts at once, no quorum remains to finalize the rejoins. |

The [specification](../docs/internals/specification.md) later reproduced two of these counterexamples:
`FAULT_NOTARIZATION_NOT_JOURNALED` and `FAULT_BARRIER_ENDS_AT_EPOCH_BOUNDARY`.
