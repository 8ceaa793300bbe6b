# A node that returns after 30 s of peak load

## Problem

At 600 nodes and 3,000/s, the three heaviest nodes needed 24 s to catch up after a pause of 30 s, and the proposals that needed their weight waited as long.

## Roofline

The node has missed 90,000 proposals, about 40 MB. Finalized blocks need no signature check, so a proposal costs 30 us in the cost model, and the
backlog 2.7 s. New blocks take 9% of the core meanwhile, which gives **3.0 s**. One peer serves 16 MiB/s, or 2.5 s, so the transfer must overlap the
execution. Only a cheaper execution lowers this bound.

## Measurement

`bin/simulate return` pauses 22% of the weight for 30 s at 3,000/s, under the one-core cost model. It has 16 nodes and the block interval of 600, since
each simulated node executes every proposal. Times are simulated seconds from the return, for one seed. Nothing here was run at 600 nodes.

| Queued messages are read peer by peer | All three caught up | Backlog decided | Core time of the heaviest | p99 of new proposals |
| --- | --- | --- | --- | --- |
| All four changes | 3.7 | 3.8 | 3.9 | 2.8 |
| Without requesting the next segment before executing this one | 5.7 | 3.9 | 4.4 | 3.4 |
| Without preferring the signers of a recent finalization as sources | 5.6 | 4.0 | 3.9 | 3.1 |
| Without skipping the certificates below a far finalization | 4.0 | 4.5 | 4.3 | 3.6 |
| Without asking again at once when far behind | 3.7 | 3.8 | 3.9 | 2.8 |
| None of the four | 6.0 | 5.0 | 4.8 | 4.2 |

Asking again at once matters when the messages were lost instead: 3.2 s against 3.9 s. A fifth change is in all rows: a voter compares a block's time with its
clock before it verifies and stores the block, not after. It gained 0.2 s of core time where the queue is read in order.

| Other cases, with all changes | All three caught up | Backlog decided | p99 of new proposals |
| --- | --- | --- | --- |
| Independent votes | 3.7 | 4.0 | 3.7 |
| Messages were lost | 3.2 | 3.7 | 2.8 |
| The nodes restart | 3.1 | 7.2 | 2.9 |
| The queue is read in order of arrival | 4.8 | 8.3 | 3.9 |

Proposals that need no returning node kept a p99 of 0.53 to 0.58 s in every run.

With the later rule that a block's limit on backlog ballots counts only those on open proposals, the last two backlogs take 4.0 and 5.3 s. That build also had
other changes to ballots and ordering, and a p99 of 0.65 s for the proposals that need no returning node.

## On real processes

One of four nodes was paused for 30 s at 1,500/s, on a machine loaded by other work, in one run. Its process then used 5.3 s of CPU time, in all threads, for 51,125 entries
in 1,481 blocks: 103 us per entry, against 478 us while it followed the chain. That is over three times the model's 30 us. Its blocks held 35 entries, where those of 600 nodes
hold about 250, so the cost per block weighs more here; the two were not separated. If 103 us held at peak load, the catch-up would take 13 s on one core.

## Wrong guesses

- Signature checks looked like the cost, but catch-up never checked the signatures inside finalized blocks. The checks that it did make were those of 660
  queued certificates.
- Skipping those certificates first made the catch-up slower, 5.6 s against 4.1 s. All three nodes then fetched in bulk, found each other, and stayed with a peer
  that answered only between two segments of its own.
- In the last two cases the node casts its ballots only after it has caught up, and a block took 2,048 of them per signer, although nine in ten are on decided
  proposals. Counting only the open ones gave 5.3 s instead of 8.3 s.

## Signers are not always holders

Requests for missing blocks preferred a certificate's signers, with up to eight redraws. But a node signs a finalization without its
block. In one of 100,050 seeds (5005434), the only other heavy signer withheld the blocks. The lagging node sent it 287 of 288 requests
and was still behind after 120 s. Every fourth attempt now ignores the signers. Dropping the preference altogether was not tried.

## A reply that could not be continued

A reply to `CertificateRequest` holds the first 60 nullifications after the requested view, and a node always asked from its highest
notarized view. After 61 nullified windows without a block it got the same 60 for ever. With one of four nodes down and one wrong
clock that takes five minutes, and the ledger stayed halted after both were repaired.

| Option | Verdict |
| --- | --- |
| A larger reply | Moves the limit. An outage has no longest duration. |
| Pass windows on a later nullification alone | A node could follow, but not vote: the next block's parent is safe only if the whole gap is covered. |
| Ask from the first view that the node cannot pass | Chosen. The request format stays, and the reply needs no cursor. |

With only the periodic request, a page would take a quarter of a raised timeout, 1.25 s. A node therefore asks the sender of a
reply again at once if the reply moved it. `CatchUpFaultTest` passes 190 windows within 3 s of the start.

A chain segment needs a finalization within 9,216 blocks of its first block. A longer run of blocks without one cannot be served,
and a node that lacks it needs a checkpoint.

## Fair block serving

The server had a rate per peer (16 MB/s) and a total (32 MB/s), and refused what exceeded either. Two peers could use the total, and
an honest request then arrived in a free moment only by chance: a restarted node stayed at height 0.

A reserved rate per peer would need no queue, but 600 peers could spend their reserves at once, and reads need a queue anyway. The
server now queues requests and serves them by start-time fair queueing. A peer that was idle goes first, which suits catch-up, since it
changes its server often. The weight is the peer's plus the mean, so faulty nodes get at most two-thirds of a server even if they are
nearly all nodes.
