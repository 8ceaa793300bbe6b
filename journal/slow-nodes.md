# Slow nodes decline their windows

## Problem

A paused node cost less than a slow one. With four nodes, a paused signer raised decisions to 4.1 s, against 0.5 s with the
whole node paused: the node kept sending heartbeats, so each of its windows ran into a timeout, and the timeouts grew. With the
three heaviest of 600 nodes at 40% of their core, the p99 went from 0.52 to 1.2 s. A node whose clock was 5 minutes off refused
every block and reported itself ready.

## Who decides that a node is slow

| Option | Verdict |
| --- | --- |
| The others, from the node's failed windows | Needs an agreed reputation, and faulty nodes can make a window fail |
| The node, by nullifying when its window starts | Needs its signer, and its own slow link or core to deliver the vote |
| **The node, with an unsigned `Decline` ahead of its window** | The transport authenticates it, and a node can only give up its own turns |

A skip still costs one nullify round after the previous window's last notarization. Voting one window ahead would hide that
round, but a rejoin proves only that a node has not signed beyond its current window, so it was not built.

## What the node measures

| Cause | Signal | Rejected signal |
| --- | --- | --- |
| Signer, disk | The mean of 8 steps exceeds 100 ms, or one step is pending for 200 ms | |
| Processor | The same mean for the lateness of a follower's timers and callbacks | The time to verify a block: its leader chooses the size, and could make its successor decline |
| Link | A third of the weight answers a probe later than the view timeout | |
| Clock | The same answers show an offset of more than 2 s | Block times: a paused node gets old blocks, and a faulty leader chooses them |

The probe bounds each peer's clock by the round trip, so a pause or a slow link cannot look like an offset. Requiring a third of the
weight keeps faulty nodes from making an honest node unready.

## What failed

- **A slow network made every node decline.** With delays of up to 700 ms on all links, every leader blamed its own link, and a
  decision took 8 to 21 windows or more than 30 s. The link now counts only while no window has failed, and against the current timeout.
- **Declining one window at a time.** A node with 500 ms of delay and two windows in a row declined the second only after the first was
  skipped, and the message arrived late (759 ms for a decision). A `Decline` now covers the next four windows.
- **On machines, busy leaders declined.** The first run on 64 one-core machines nullified about 150 windows in 5 minutes, and 103 declines named
  the signer or the processor. Leading is what fills a core: the signer's answer waited for the replica thread, the leader handed its backlog
  to the next one, and that did the same. Steps are now timed by ticks, and only a follower's delays show a slow core. The cost model had
  shown none of this, because its leader has no cold code.
- **All nodes can be slow.** After four windows without a block, followers ignore `Decline` and silence from before the window.
- **Four skips before every term.** With all four signers 250 ms slow, the skips took 2 s for 1.5 s of blocks, and 14,401 decisions did not finish in 30 s
  (`AtomicBacklogTest`). Windows now stay mandatory until a leader has not declined, and the same run takes 17 s. Longer waits before an objection were drafted first, and
  dropped unmeasured, since they leave the skips. A rule by the declining weight fails on large clusters, where only the next leaders send `Decline`.
- **A slow leader was timed out for ignoring an escalated input.** Its first block needs up to 500 ms with that signer, against a timeout of 400 ms. Without the skips the
  test first passed by chance, and then failed again: two windows in a row were lost, and a proposal expired. A leader that has declined and must lead now has the term's time.
- **"It is behind" hid a slow link.** With 1 s of delay each way, a node whose two relays were slow too got a block 2 s late, and reported the lag instead of its cause (`SlowLinkTest`).
  The clock and the link are now reported first. Whether a node declines is unchanged.
- **A decline lost proposals.** The successor prepared its block on the predecessor's last one, dropped the proposals that this held, and then lacked them when that block was
  abandoned: one took 684 ms instead of about 100. It now prepares nothing on a block that it has nullified.

## Results

`SlowNodeTest`: six nodes, of which one with 25% is slow, 50 proposals/s for 20 s. The longest simulated time to a deciding block:

| Slow part | Before | After |
| --- | --- | --- |
| Disk, link, processor or clock | Three cases took 698, 1,011 and 1,885 ms; in the fourth the node went on leading | Under 600 ms in each |
| Signer 300 ms slow, or paused | Not simulated | Under 600 ms |

A node with 40% of a core is not always detected: in the cost model it keeps up at 83% of that share, and leads. The thresholds were
not tuned on machines.

A slow node does not acknowledge as a gateway, so the leader replaces it. It still relays and collects when the schedule draws it.
Those roles last one view and have a second path, and dropping them would stop a cluster in which all nodes are slow.

## A leader that is killed

Silence takes a timeout to notice, so killing the leader every 10 s would delay about 5% of the proposals by more than 400 ms. The
kernel closes a dead process's connections at once, and a closed connection now counts as a `Decline` of the current window.
