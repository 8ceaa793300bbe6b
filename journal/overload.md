# An overload keeps its leader

## Problem

600 one-core nodes at `7aeba6f1` had 20 s of delayed votes at 9,000 proposals a second, and then 20 s at 3,000. They decided 3,345 a second, changed the leader seven times, and did not recover.
[The first fix](leader-terms.md#objections-after-an-overload) was in that build. Every block's log showed more than one cause:

| Observation | Cause |
| --- | --- |
| Blocks without a proposal had 385 KB, and 106 nodes objected to one term over a record | A block took 384 KiB of prompt records, and 8 of a signer, however rare blocks were |
| Blocks opened 1,100 to 1,400 proposals, and came 285 ms apart. Up to 165 nodes took a leader for silent. | Ballots enlarged the opening window, of which a block may open a third |
| Three leaders could not "keep the pace" | They compared their spacing in the overload with one from before it, or from skipped windows |
| The first objection came after 1.3 s | Commits were still prompt, so no node saw a backlog |

We had assumed that the window's floor of 426 proposals slowed the drain. The opposite held: leaders opened too many, and left too little time for the records of earlier ones.

## Decisions

| Change | Reason | Seen by itself |
| --- | --- | --- |
| Only useless records count toward a signer's 8 per block | The limit bounds wasted verifications. A heavy node signs 45 to 80 records a second, and 3 blocks took 24. | Simulator: the oldest pooled record reached 5 s, and nodes objected. No objection after it. |
| 640 KiB of prompt records, and 120 ms once one has waited 200 ms | Records complete decisions, and proposals add to the backlog | No |
| A block opens a third of the recent *proposals* | Batches then grow while blocks are under 203 ms apart and shrink beyond that, whatever takes the time. With ballots in the sum, that point was near 380 ms. | Replay: the median spacing fell from 450 to 160 ms, but that run's leader often handed over |
| Three batches of 426 or more in a row show a backlog | It selects bounds that a faulty leader could already feign | Simulator: 2 and 3 changes of leader without it, against 0 and 1 |
| In a backlog, a leader does not compare its pace | Its successor has the same load and cold code | No |
| Every second turn goes to the oldest proposal that has waited 250 ms | See below | A test: 160 of a block's 1,280 without it, and over 256 with it |
| A backlog is held to 16 proposals plus 0.5 s, and counts only unopened ones | The old 32 plus 1 s exceeded the 1.25 s at which nodes object. It also refused proposals when only the commits were slow. | A test of the latter |
| A record has the priority of the node that escalates it | That node nullifies unless a block takes it, and a light signer's record waits longest | A test |
| A page caches its next deadline | After a page's first deadline, each assessment scanned all of them | 13% of a collapsed leader's samples, and under 1% after |

**The first second.** A node accepts any burst for a second, and cannot take a proposal back. By arithmetic, the busiest member then has over 1,000 waiting, while equal turns give it about 100 a second. So
each leader of the next 10 s would get an objection. Turns by age drain that backlog within the member's usual share, and every member keeps at least half of its equal turns.

| Other option | Why not, by reasoning |
| --- | --- |
| Refuse sooner | The member's rate falls 15-fold, so even 400 ms of its load wait for 6 s |
| Turns in proportion to the queue | Ten flooding members would leave an honest one a turn or two per block |
| No objection while a member gets equal turns | It weakens the bound on a leader that omits an input |

**A slow leader must still go.** It compares its pace in the first 3 s of a term that began without a backlog, and whenever the bytes committed in the last 4 s fall below two thirds of the last minute's rate.
The second rule has no test, and needs about a minute of earlier load. The peers' busy time would be more direct, but followers were under its threshold of 60% in the overload.

**The price.** At the peak, three full batches in a row occur by chance, so nodes see a backlog more often. A leader that omits an input then keeps its term for 6 s in place of 2, without feigning anything.

## Numbers

`bin/replay-benchmark --leader --overload-s 20 --duration-s 32`, without the startup cache, with a real-time process that took 30% of the node's core in every 2 ms. The runs alternated on a busy machine.
The later build is `7aeba6f1` with only these changes. The emulated members have their own simple admission, and never object.

| Three runs | Before | After |
| --- | --- | --- |
| Decisions a second in the overload | 2,599; 2,114; 3,025 | 3,230; 2,872; 4,770 |
| Changes of leader | 15; 20; 15 | 0; 0; 0 |
| From a record to its block, p99 in ms | 1,726; 1,537; 1,606 | 747; 702; 771 |
| From a proposal to its block, p99 in ms | 6,144; 6,800; 6,302 | 2,119; 2,449; 1,467 |

With its whole core, one run each, the leader sustained 6,000 a second, of which 0.3% were refused, and decided 6,995 of 9,000.

In `OverloadRecoveryTest`, 16 simulated nodes keep their leader through 8 s at three times their load, and refuse nothing from 5 s after it. A cold leader that took over in the middle did too, but loses its term
under the later leader schedule (`knownIssueALeaderThatTakesOverInAnOverloadLosesItsTerm`).

## On 600 nodes

One run of `127ca6cb`, which has other changes too. **It still did not recover in 20 s.** The overload had 3,646 decisions a second. After it the p99 was 2.3 s, against 15 s, with 308 refusals and no unexpected expiry.
Blocks came at 5 a second and held 2,600 records a second, against 1,200 to 1,600. No node objected over a record, and no leader left for its pace. The leader still changed seven times:

| Cause | Evidence | Candidate, not adopted |
| --- | --- | --- |
| Proposals waited over 5 s | 12 to 101 nodes objected to each of five terms, 5 to 7 s after it began. We did not find which limit admitted those queues. A change of leader took up to 1.8 s, which counts as a stall and extends them. | A quarter of a member's backlog in flight, in place of 32. It passed the queue's tests, and nothing showed a gain. |
| No commit renewed a term | 297 nodes reached the time limit after blocks had come 400 to 600 ms apart. In the simulator such gaps cause escalations, and a node that holds an escalated input renews no term. | An escalated proposal passes its sender's queue. The next block then took it, but further escalations followed and the term still ended. |
| Absent successors | Four changes each cost a timeout, with 440 to 640 nullify votes for a silent leader | None |

The batches also overshoot. They grew to 1,700 while blocks were 120 ms apart, and the late ballots of those batches then stretched the spacing to 400 ms. A bound on the growth per second is untried.
So is a renewal that ignores an input which was escalated after the committed block was built. That needs a review of the bound on a censoring leader.

## What failed

- **The mean batch size as the sign of a backlog.** It reached its threshold after the first objection.
- **Turns by age among members only.** A member's nodes still took equal turns, so the busiest node's proposals waited over 5 s.
- **Checking the share when a member's turn came.** The oldest member reached its least share before the others had any, and was left out for the rest of the block.
- **More time for records, without the smaller batches.** The leader stayed, but its blocks came 450 ms apart, and it sent heartbeats and escalations for 6% of its time.
- **The benchmark itself.** Its voters fell behind at 9,000 a second and signed 20 records a second, so the leader seemed to cope.
