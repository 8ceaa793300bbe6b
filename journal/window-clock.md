# One rule for replacing a leader

## Problem

Release 0.2.0 had eight reasons to nullify ([bad-leaders.md](bad-leaders.md)). Most of them tried to tell a leader that omits inputs from one that is
overloaded, and no rule can. They failed in both directions:

| Observation | Cause |
| --- | --- |
| On 126 one-core nodes with webhook ballots, 10 to 17 windows were nullified per step while the median node used 0.4 to 0.7 core. A timeout of 2 s alone cut the p99 from 2.6 to 1.7 s | A view timed out after 400 ms whenever nodes had a backlog. Each new leader then got everything again |
| Faulty monitors with 4% of the weight raised the p50 to 2.1 s | Escalated inputs bypassed the pools, so late records filled the blocks |
| 30% of the weight raised every timeout to 5 s | Only eight good views in a row lowered it, and rejoin records kept honest windows shorter |
| One invalid block of 16 KiB slowed all nodes for 2 s | Any large block switched on the rules for load |
| A faulty leader at the peak had proposals refused, and kept its window for up to 8 s | It could pretend to be loaded |

## Options

| Option | Verdict |
| --- | --- |
| Keep the monitors and repair each case | Each earlier repair had added a rule that a faulty leader could use |
| A long timeout | Also slows the replacement of a hung leader |
| **Short windows for everyone, by time** | Chosen. It was rejected before, because a change of leader was expensive; see [leader-handoff.md](leader-handoff.md) |
| The same, and keep the timeout per view | It is the rule that fired under a backlog. With the window's limit it bounds nothing more, so it went too |

A leader is now replaced for silence or for time; [stalled-leaders.md](stalled-leaders.md) later shortened the silence under load. The monitors, the trial of their inputs, the rule for a node's own inputs, the estimate of the
leader's throughput, the signal for load and the limits on a view and on finalization are gone. The last commit that has them is `c5ecb29`.

## What counts as time

| Clock | Verdict |
| --- | --- |
| Wall time from the window's start | An idle cluster would write a nullify vote every 1.5 s |
| Wall time from the first block | One write 1.5 s after every lone decision |
| Time while a block is outstanding | A leader that proposes every 350 ms would keep its window for 4 s |
| **That, and 1.5 timeouts after each notarization** | Chosen. By the end of that time a node whose input waits has escalated it, so the clock does not stop |

The idle time counts from a notarization, not from a block. A leader could otherwise send blocks only to the node whose input it omits.

Every node that holds an escalated input sends it to the leader, which costs the leader up to 600 messages. Forwarding by the heaviest nodes only
would let a faulty node start the clocks of all others, and have an honest idle leader timed out. Suppressing a node's escalation
while it holds another's would let a decoy double the window.

## The timeout

The plan was to give a window three timeouts beyond its 1.5 s once the timeout had been raised. A faulty leader fails its window for free,
so four in a row would then take 1.9, 1.9, 3.9 and 6.3 s. By arithmetic over runs of faulty leaders, 33% would exceed 10 s for more than 1% of the time. The allowance therefore
follows one failure behind the timeout: 1.9, 1.9, 1.9, 2.3, 3.1 and 4.7 s. It still reaches three times the cap, which a slow network needs.

## Results

The cost model with the 64-node table, relays and 45 ms blocks; one seed. The faulty leaders send heartbeats and no block.

| Load | Faulty weight | Windows | p50 | p99 | Longest | Release 0.2.0, against its own worst strategy |
| --- | --- | --- | --- | --- | --- | --- |
| 6/s | 9% | 1,061 | 167 ms | 2.2 s | 4.5 s | 2.1 s over 150 s |
| 6/s | 33% | 994 | 187 ms | 6.4 s | 10.7 s | 4.2 s over 150 s, which has too few windows for the long runs |
| 3,000/s | 9% | 40 | 274 ms | 2.6 s | 3.2 s | Over 1% had no outcome |
| 3,000/s | 33% | 36 | 1.1 s | 4.6 s | 6.0 s | Over 1% had no outcome |

On 126 one-core machines at 3,000/s, one run each, p50 / p99 in ms. The second build also had packed batches, so the gain is not this change's alone.

| Votes | Before (`c5335cf`) | After (`1c90fe6`, with the warm-up) |
| --- | --- | --- |
| Unanimous | 348 / 508 | 323 / 442 |
| Independent | 405 / 573 | 365 / 563 |
| A random 1% stalls each second | 366 / 598 | 327 / 486 |
| Webhook | 2,332 / 7,069 | 852 / 2,485 |

The sweep of release 0.2.0 failed 27 of 100,050 seeds on delays, lost windows or work. This design failed none of 18,000. The scenario of a seed has changed
with the list of behaviors, so the old seeds' passing proves little.

The price: a leader that omits one input now keeps its window for 2 s, where the monitors ended it after 1.2 s if the leader was careless.

## Wrong guesses

- **"Whatever the ledger accepts, a leader records."** The pool refuses padded ballot sets. One escalated set of that kind kept an idle cluster changing
  leaders until its proposal's deadline: 77 windows in 120 s. A node now asks the pool too.
- **"The first few overdue inputs suffice."** In one of 3,000 seeds, 300 proposals near their deadlines hid a later one, and nobody escalated.
- **A success clears the suspicion that the network is slow.** Without a timeout per view, windows succeed on a slow network. Every node then blamed its
  own link and declined, and the test of a slow network lost six windows where it allows five. A long wait now counts, not only a failure.
- **Resetting a leader's silence at the start of its window** gave a node that was seconds behind 400 ms in each of its turns.
- A rule that extended the limit while a node was still verifying the window's blocks was written and dropped. Limiting the work in
  unfinalized blocks removes its cause ([block-pacing.md](block-pacing.md)).
