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

Chain segments had [the same fault](long-run-without-heads.md).

## Fair block serving

The server had a rate per peer (16 MB/s) and a total (32 MB/s), and refused what exceeded either. Two peers could use the total, and
an honest request then arrived in a free moment only by chance: a restarted node stayed at height 0.

A reserved rate per peer would need no queue, but 600 peers could spend their reserves at once, and reads need a queue anyway. The
server now queues requests and serves them by start-time fair queueing. A peer that was idle goes first, which suits catch-up, since it
changes its server often. The weight is the peer's plus the mean, so faulty nodes get at most two-thirds of a server even if they are
nearly all nodes.

## The second pass: 14 s on real processes

The cost model had promised 3 s. `bin/measure-catch-up` pauses a 22% node of five for 30 s at 3,000/s, on one core, with blocks every 60 ms. On a
loaded machine it needed 13.8 s to catch up and 16.2 s until the backlog was decided, with the core busy throughout. On 126 machines, executing and
committing segments was only 27% of a returning node's profile.

| Share of the 13 s | Work |
| --- | --- |
| 35% | Executing and committing segments |
| 18% | Compilers, since the node took paths that it had never taken |
| 15% | Messages about new blocks: certificates, votes to collect, blocks to execute |
| 8% | Garbage collection |
| 6% | The policy, on proposals of which nine in ten were decided a moment later |

The cost that grows with the backlog was thus the smaller part. The rest grows with the *duration*: a node that follows the chain spends half a core
on that, and each second of it makes the catch-up longer. So a node that is far behind now stops taking part (`EpochContext.isReplaying`).

| Change | Why |
| --- | --- |
| Drop votes, ballots, submissions, claims, notarizations and old blocks | It can use none of them in time. It keeps new blocks, so the end of the replay needs no fetch by hash. |
| Ask the policy only about batches that are open 6 s after their opening | See below |
| Up to five peers, for overlapping ranges | At 600 nodes with independent votes, 21 s were about 100 segments of 1 MiB, and one peer serves 16 MB/s. The ranges are guessed from the last segment and overlap by 12%, so the request format stays. |
| Ask a second peer after 120 ms, if the core is idle | The timeout is four times the last reply's delay, which the node's own backlog inflates. At 600 nodes a returning node allocated nothing for 1.2 s, probably for that reason. |

### Figures

Seconds from the resume until the backlog is decided, in three runs each on an otherwise idle machine with 32 cores, three networks at a time.
The second column also has the faster execution and storage of packed batches.

| Votes | Release 0.2.0 | With all changes |
| --- | --- | --- |
| `unanimous` | 6.8, 5.3, 5.8 | 3.3, 3.0, 3.6 |
| `independent` | 7.2, 5.6, 6.0 | 3.1, 4.7, 4.9 |
| `delayed` | 25.0, 17.7, over 25 | 13.6, 12.6, 9.8 |

| `independent`, with one change removed | Caught up | Backlog decided |
| --- | --- | --- |
| None removed | 2.9, 4.6, 4.4 | 3.1, 4.7, 4.9 |
| The node takes part throughout | 3.9, 3.2, 5.2 | 3.9, 4.1, 5.4 |
| It casts no ballot before it has caught up | 2.2, 1.9, 1.9 | 3.6, 3.5, 3.2 |
| Two segments ahead, in place of five | 2.9, 3.1, 6.0 | 3.3, 3.3, 6.0 |

The runs of one build differ by more than the builds do, so on five local nodes no single change shows a gain. Several sources cannot gain
over a loopback link. The 1.9 s of the third row, 31 us per entry in all threads, is the nearest that the replay has come to execution alone.

In the simulator, with two of six peers silent and 12 MB to fetch, the second request took eight seeds from 0.3 to 3.2 s down to 0.4 to 0.7 s.

### When to cast the ballots

| Option | Result |
| --- | --- |
| On every replayed batch, as before | The policy sees all 90,000 proposals, and a webhook is asked about them. |
| After the replay | The quickest replay, and no worse on five nodes. But on 126 machines a pause of 21 s then took about 4 s of replay and 5 s more, in which receipts arrived at no more than about 7,400/s: every node must execute the backlog's decisions beside its usual load. |
| **During the replay, on batches that are still open after 6 s** | The other nodes decide the backlog meanwhile. Chosen for large clusters; it was not measured there by itself. |
| Open proposals first, and the decided ones of a batch later | Not built. The batch closes in between, and each later choice becomes a late record of 33 bytes that every node looks up, in place of 2 bits. |
| Before the replay, from the blocks alone | Not built. Rules and webhooks read current values, and a node must catch up before it votes. |

A replaying node cannot see its sets being recorded. It therefore resends none and counts none as overdue, or it would slow its own pace.

### What is left

On machines, one run each, with a pause of about 20 s: 4.6 s until the backlog was decided on 126 nodes with unanimous votes, and 10.4 s on 600 with
independent ones. There the core is busy throughout and the profile is flat: 31% segments, 12% garbage collection, 11% compilers, 7% index writes
in the background, and the new blocks. Under `delayed` a locally measured node, 30 s after its start, still ran much of the execution in
code of the first compiler, at 90 us per entry. A warm-up that includes a replay is the next thing to try.

## The third pass: one real node among 599 emulated ones

The node is paused for 30 s at 3,000/s, and the time runs until it votes on a new block within 300 ms. It has one pinned virtual CPU of a loaded machine. Each
figure is one run.

| Votes | Build | Time | Replica thread | Compilers | Collector | Storage threads | Policy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `independent` | Before | 6.3 s | 3.6 | 1.2 | 0.5 | 0.6 | 0.3 |
| `independent` | Exact ranges, no new blocks; 25 s more warm-up | 5.5 s | 3.2 | 0.8 | 0.3 | 0.5 | 0.3 |
| `independent` | All changes, and others to storage, the collector and the compilers | 4.3 s | 2.7 | 0.5 | 0.2 | 0.4 | 0.2 |
| `delayed`, with its backlog | As the second row, at 22 blocks a second | 14.0 s | 7.5 | 1.1 | 1.5 | 1.2 | 1.4 |

Executing and committing the segments is 2.1 s of the second row and 5.8 s of the last. That is the roofline as long as a node must execute a block to know
the state. If following the chain costs a share c of the core, the replay takes 30 c / (1 - c) seconds, so 8 s need 70 us per proposal in all threads.
`independent` has 42 and `delayed` 106.

| Change | Why |
| --- | --- |
| A request names its number of blocks | Ranges were guessed and overlapped by 12%, which with 7 blocks per segment rounded to much more. The node received about 100 MB for 70. |
| Segments of 1.5 MiB | Each costs a pairing, 2% of the replay in all. The profile shows no gain. |
| Beyond 64 views, drop new blocks and parts, and check one finalization in 12 | It had decoded, verified and evicted them. It also checks the last of a window, or its ballots would go to the old leader. |
| No timers during a replay | The previous change made the node nullify every window as silent. |
| No receipts are prepared for old blocks | Hashing their sets was 0.85 s of the last row, which precedes this change. |

| Not built | Why |
| --- | --- |
| Skipping the validity checks of final blocks | Signatures are skipped already. The other checks are 9% of the execution, and an invalid final block would pass unnoticed. |
| Asking the policy only about open proposals | A member's dissent on a decided proposal belongs in the record. It would save 4 to 10%. |
| Entering the replay after any long stall of the process | A node would drop votes when the whole cluster had stalled. In the emulator the first far finalization took 1 s to be read. |

### On 600 machines the receipts were the limit

After a pause of 21 s under independent votes, the three nodes had caught up in 2.6, 5.0 and 5.3 s, before the changes above. The chain had decided two thirds of the backlog 4 s after the
resume, and its blocks took as long as usual. Yet the last receipt came after 8.6 s, and new proposals waited 3 s: clients got only 3,000 receipts a second while the
old ones filled their connections ([receipt-path.md](receipt-path.md)). Our first guess, that executing the burst of decisions delays new blocks, was wrong: the largest block had 3,758
entries and took 48 ms.

With the changes, after a pause of 19.5 s on another cluster, the three left their last replay 2.9, 3.8 and 5.4 s after the resume (one run). Each had left it once too early, because one
finalization in 12 no longer counted as lagging; a replay now lasts until the node is within 12 views. The last receipt still came after 9.1 s.

With that fixed and a faster receipt path, all three caught up in 3.0 to 3.1 s after a pause of 19.5 s, and the last receipt came after 4.9 s (one run, independent votes). A pause of the full 30 s, and one under
`delayed`, were not measured on machines with this code.
