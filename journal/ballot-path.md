# The path of a ballot set

## Problem

On one cluster of 600 nodes, release 0.1.0 had a p99 of 540 ms under unanimous votes and 730 ms under independent ones. `a46afe3` had
770 and 2,770. Reading the path gave these causes:

| Cause | Effect |
| --- | --- |
| Whole sets came every 2 token intervals, and later still with more than 4 not final | 400 ms for the lightest nodes. With 10% of no votes, an 80% proposal needs 89% of the weight on average, and the lightest nodes whenever a heavy one votes no. |
| The pool kept each set in five collections, and read tallies for each arrival | A 36 KB message of recorded ballots on 330 batches took 2.3 s before any check. |
| Each set of up to 8 leaves was indexed for evidence on arrival, and logged unless it was final within 500 ms | Work and disk writes for sets that were about to be in the chain |
| A node's relay was whoever relayed its last block | It changed with each view. One that stalled held its group for 2 s under load. |
| Every resend was direct, and by a timer per set | A late leader got 600 more messages, and each new leader another 600. |
| The leader stopped adding sets after 40 ms | A leader that lost its core for a moment recorded 32 sets, and the backlog grew. |

## Design

[docs/internals/ballots.md](../docs/internals/ballots.md) has the rules.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The pool | One list per signer. An arrival is compared with that signer's few sets, and appended. | An index by batch and choices, updated on each arrival, commit and removal |
| Grouping | Built anew when a block may be due: about 0.1 ms for 600 sets | The same index. It also needed a state for sets whose batch the next leader had not seen. |
| Pace by tokens | The node mirrors its bucket. It charges the fraction of its recent sets that were recorded whole, and settles on commit. | A least interval, which never uses the burst. At a low rate two batches often follow within one interval. |
| Spending the burst | The wait is the last set's cost times the debt over 800 ms | No wait up to 1.4 s of debt, which was built first. When load begins, 600 nodes then send 8,000 sets beyond the steady rate within a second, to a leader with cold code. |
| Slack | 5% below the token rate | The full rate: the debt from one unforeseen surcharge would never be repaid. |
| Pace by leaves | The root of nodes times leaves | A multiple of the token interval. The tail follows the slowest node, so for a given number of leaves equal intervals are best. |
| Two paths | The backup forwards only what the first relay has not reported within 70 ms. The report is a copy of its message to the leader. | Both always send, which was built first and also survives a lying first relay. It doubled what the leader decodes and compares. |
| Relays | Drawn per window from the schedule. A relay adds the next leader by its own view of the handoff. | The window in the message: two more messages and checks per set during each handoff |
| Shares at relays | Passed on | Summed. Sums from two relays overlap, and a straggler makes each of them useless. Adding 600 shares costs the leader 0.5 ms. |
| A backlog at a change of leader | Signed again as one set | All sets again: five late sets have 400 leaves on 100 batches. |
| Evidence | A set stays as it is for a second, or 3 s in a busy cluster, and leaves when a final block holds it or the tallies count it | Matching each aggregate with the leaves of its signers, which was built first. It missed copies that arrived after the commit, and those were then compared by reading blocks. |
| Small aggregates on large batches | Two per block below 48 signers | All from 16 signers on. That limit dated from 52 us per Ed25519 signature; a further aggregate costs 430 us, and a set in a list about 15. |

Only late answers make sets with many leaves. A rule that sends a light node's follow-up leaf only when its proposal nears the threshold
was worked out for the delayed pattern and not built. Heavy nodes make the tally jump by up to 9%, and the tally is about 0.9 s behind lazy
nodes, so the margin must be some 35% of the weight. That saves 28% of the leaves, and a longer interval saves 22% for 120 ms.
Sending at once a ballot that decides by itself was not built either. It would help the 5% of proposals that hinge on one node, but the
prompt answers on 80% proposals wait about 0.7 intervals too, and sending those at once doubles the sets.

The factor of the root began at 1.4 ms. A leaf costs each follower about 1.3 us, so 600 nodes would then spend 0.2 core of this machine
on 168,000 leaves a second, and 126 nodes on slower machines were already saturated at a third of that. It is now 1.9 ms, and grows with
the time that blocks take to become final. A node that is slow itself sees a shorter time, since the certificates wait for it.

## The leader's cost

`LeaderBenchmark`: 600 signers with real signatures, 3,000 proposals and 20 blocks a second, without sockets. Milliseconds of thread CPU time per
second, one run each on a 32-core machine at a load average of 20 to 100, so differences under a fifth are noise. It includes checking and
executing the sets, which a follower does too. The pool of `a46afe3` was not measured with it.

| Commit | Main change | Unanimous, 12,000 sets/s | Independent, 4,900 sets/s | Delayed, 1,900 sets/s with 168,000 leaves |
| --- | --- | --- | --- | --- |
| `ddff515` | The new pool; two copies of each set | 106 | 157 | 342 |
| `1c90fe6` | Packed leaves and tallies; sums of BLS keys | 91 | 145 | 245 |
| `1e3203a` | One copy; new ballots counted in place | 69 | 131 | 166 |

In the last row, the pairings and the sum of the shares are 52 of the 69, and the Ed25519 checks 79 of the 131. Decoding, evidence and
admission of an arrival together take 0.5 us for a set of one leaf. What remains above that floor is the second pass over the leaves, which
judges padding before the builder adds them.

## The first run at 600 nodes

One run at `6174876`, with both relays always sending. The p50 and p99 were 459 and 755 ms under unanimous votes, and 650 and 2,808 ms under
independent ones. The delayed step followed a pause whose receipts were still being sent, and collapsed. Profiles of the three heaviest nodes showed:

| Finding | Change |
| --- | --- |
| Receiving sets cost a leader about 40% as much as building its blocks, and two thirds of that was the list of recent sets for evidence. Comparing signatures followed three pointers per held set, which missed the cache. The benchmark had shown 3 ms a second, since its lists were short and hot. | One copy in place of two, and a hash of the signature beside each entry |
| In the collapse, 130 to 370 ms of each second went to held ballots. Every relay forwarded its unrecorded sets to the 12 heavy aggregators, which indexed them, and then read blocks for them. | A node whose own ballots are overdue neither indexes nor forwards. Forwarding is limited by the receiver's memory, not by encoded bytes, which for late leaves are 40 times fewer. |

A faulty signer cannot use that pause to hide a conflict, since it cannot make an honest node's own ballots late. Pausing while the chain
records the *signer's* backlog would have allowed that.

## The second run at 600 nodes

One run at `88c3603`, on another cluster with more stolen CPU time and with other JVM options, so it does not compare with the first. The p50
and p99 were 629 and 1,341 ms under unanimous votes, 931 and 2,860 ms under independent ones, and 1,782 and 4,216 ms under delayed ones. All miss
their targets. Held ballots took the three heaviest nodes at most 31 ms of a second, also under delayed votes. The ballot pool was 37% of the
CPU time of building blocks. Proposals waited for their opening block as much longer as for their ballots: a change of leader took 192 ms,
and nodes that led for the first time needed 80 to 135 ms per block, against 15 to 45 for the others.

## Work ahead of the block, and fewer leaves

On 600 nodes at `f80079ff` a leader built a block in 25 to 30 ms under prompt votes and in 60 to 130 ms under delayed ones. Its profiles showed
where the ballots' part went.

| Finding | Change |
| --- | --- |
| Whole sets were judged twice, then verified, inside the build | The leader judges and verifies them every 8 ms while it waits. A build only adds them. |
| The groups of identical sheets were rebuilt for each question | They grow with the arrivals until the parent changes. |
| Under independent votes each leaf carried a useless share, and 8 blocs cost a follower more as aggregates than as sets (156 against 125 ms of the worker per second) | A node compares its recorded leaf with those of 16 others, and sends shares only while 40% match. It needs no probing, since whole sets show the match too. At the peak, blocs should then take the disk of independent votes: 517 B per decision in place of 206. |
| Forwarded nullify votes cost more than the whole pool, also under unanimous votes: 1,770 against 1,600 ms in 12 profiles of 10 s. Some honest node times out alone in most windows, and each of the next three leaders then sent to all 600 twice a second. | Later leaders do it, every 2 s. |
| A slow leader made all nodes resend directly after 400 ms, and then bypass their relays. It verified each copy again. | Only a block that was built after the timeout, or silence, shows a loss. A copy inherits the check. |
| A message costs its receiver about 85 us on those machines, and a set under 10 | A relay holds sets of little weight for up to 24 ms. |

`LeaderBenchmark` before and after the first three changes (`3af3dc37~1` and `c7598c2b`), in ms of thread CPU time per second, three alternating runs on a
loaded machine. Its load is the same for both, except that the differing sheets lose their shares.

| Pattern | Inside the build, before | After | In all, before | After |
| --- | --- | --- | --- | --- |
| Unanimous | 70 to 76 | 66 to 71 | 87 to 95 | 86 to 92 |
| Independent | 32 to 35 | 8 to 9 | 91 to 100 | 77 to 79 |
| Delayed, 168,000 leaves/s | 114 to 134 | 53 to 54 | 184 to 210 | 193 to 204 |

So the work moved, and did not shrink. The judgement still read a tally per leaf, as execution does again. For a set of at most 2 KiB it now reads two,
since the ledger's surcharge of one token per 256 B limits repeated ballots as much. In the profile of an emulated leader it then took 56 ms, beside 248 for adding the
sets to blocks; on 600 nodes it had taken 468 beside 380.

The rest shrinks with the leaves. A late answer costs a leaf per open batch, so leaves are proportional to the rate of
batches, and shorter block intervals would have multiplied them. A model of the delayed pattern (600 reference weights, 6,000 proposals per
threshold, no network) gave the wait from the deciding answer until the last needed set is signed:

| Batch interval; set interval | Wait p50; p99 at 80% | Sets/s | Leaves/s | MB/s |
| --- | --- | --- | --- | --- |
| 75; 440 ms | 262; 418 ms | 1,280 | 77,000 | 1.38 |
| 45; 440 ms | 262; 419 ms | 1,280 | 127,000 | 1.50 |
| 150; 400 ms | 236; 381 ms | 1,410 | 43,000 | 1.32 |
| **150; 310 ms** | 178; 295 ms | 1,810 | 54,000 | 1.42 |
| 150; 250 ms | 139; 239 ms | 2,250 | 66,000 | 1.51 |
| 150; 150 ms for the 32 heaviest and 340 for the others | 146; 283 ms | 1,770 | 53,000 | 1.40 |
| 150; by the fourth root of the weight | 126; 325 ms | 1,820 | 54,000 | 1.41 |

The leader now spaces batches by the leaves that one costs, which does not depend on the spacing, so the rule has no feedback of its own. It adds up to
50 ms on average before a webhook is asked, and faulty signers that split their ballots into many leaves can add as much. The bytes hardly move: two dense leaves per node and batch would still take 0.85 MB/s.

Below that, leaves are no longer what a follower pays for. One real follower among 599 emulated nodes under delayed votes, in ms of CPU time per
second (one run of 20 s each on a loaded machine, at `e8d44250`):

| Block interval; batch interval | Leaves/s | Replica thread | Worker | Process without compilers |
| --- | --- | --- | --- | --- |
| 45; 150 ms | 56,000 | 376 | 76 | 621 |
| 45; 300 ms | 26,000 | 359 | 71 | 603 |
| 75; 150 ms | 53,000 | 265 | 68 | 475 |

| Option | Result |
| --- | --- |
| A leaf that covers a run of batches (rules version 3) | Not built. It removes leaves, and half of those that are left saved 18 ms a second. |
| Holding ballots that are far from a threshold, or on decided proposals | Computed: 45% fewer leaves and 11% fewer bytes. A proposal whose members all answer at once would wait a further round. |
| Relays sum the shares of their groups | Not built. In a profile of an emulated leader, all that it would save was 3.3 of the replica thread's 34 ms per block. A relay would need a pairing per message, or one faulty member would void its group's sum. |
| A block comes early once the pooled ballots decide a whole batch, so that blocks lock onto the ballots' round trip | In the cost model with 126 nodes (one run each): p50 and p99 of 211 and 257 ms at 30 to 60 ms between blocks, against 218 and 267 ms at a fixed 45, with more blocks and aggregates. The pool's part is in `c7598c2b`, and was removed. |

On 600 nodes, one run each, with the other changes of the same commits, so these are not the ballots' gains alone:

| Commit | Delayed p50; worst p99 from the deciding answer | Build under delayed votes | Note |
| --- | --- | --- | --- |
| `f80079ff` | Collapsed after 5 s | 55 to 130 ms | |
| `0d6625fd` | 884; 2,542 ms | 36 ms | A quarter of the cores were saturated, 86 of them shared with the network card's interrupts. |
| `40c20454` | 451; 750 ms | 21 ms | Three times the peak still saturates leaders, with blocks of 600 to 800 KB. |

Three faults showed during this work.

| Fault | Fix |
| --- | --- |
| The limit on backlog ballots spared the last 6 s, which delayed answers need. A returning heavy node put 6,000 decisions into one block, which took every node 66 ms. | Dense leaves count from 1.5 s on. |
| A merged set whose parts a block then recorded was dropped as padded, and its new ballots waited up to 2 s for a resend | The signer applies the leader's rule to its own sets after each commit. |
| Useless sets with shares no longer left the pool before a build. Two faulty nodes could fill a signer's limit with them, so that an escalated set was dropped and honest leaders were replaced. | An escalated set has its sender's own slot, and a full limit first drops what adds nothing. |

## What a faulty signer can make a leader do

| Input | Before | Now |
| --- | --- | --- |
| 255 unknown leaves beside one ballot | 17,088 B per decision in place of 722, for at most 8 tokens | The set is dropped once its useless bytes exceed the useful ones by 384. |
| Recorded ballots on batches whose tallies are on disk | All tallies read on arrival | None on arrival. The judgement stops at the first excess, and the sender pays for the reads. |
| Late records for unknown IDs | 769 blocks in 60 s | 17 |

An honest set can be mostly useless too: its batches were abandoned, or an earlier process's set was recorded meanwhile. Any rule of the
leader is then safe only if the signer replaces such a set, so an overdue set with any useless ballot is signed again without it.

A leader cannot tell whether a late record's IDs are real: the ledger indexes decisions by ID only for readers, a node that started from
a checkpoint lacks them, and real IDs can be repeated. A plain rate would delay an honest node's 256 records by hours in an idle cluster.
Credit by decisions bounds the faulty node and never delays the honest one in the epoch of those decisions.

## Sums of BLS keys

Adding the keys of 420 signers was a fifth of a certificate's check. `BlsKeyTable` remembers the sums of the subsets of six
consecutive keys. One check took 1,502 to 1,542 us before and 1,256 to 1,292 us after (thread CPU time on a pinned core of a loaded
machine, three alternating rounds). The rest is the pairing.

## Not built

| Idea | Estimate | Why not |
| --- | --- | --- |
| The lightest 15% of the weight keeps its token pace even when it aggregates | 7,300 sets a second in place of 12,000, with the same leaves | Blocs and pauses need those nodes, 170 ms later. |
| The next leader drops recorded sets during the handoff | Up to 3,000 fewer sets in its first plan | Only a final state is safe for that, and it lags by nearly the whole handoff. |
| A leaf that covers a run of batches, or more tokens for light nodes | The largest gains that remain | Both change signed bytes or the validity of blocks. |

The `ballot` package has about 2,700 lines, and `evidence` 2,100. One structure for recent and held sets would save an estimated 50
lines, since each budget and comparison in `evidence` answers a way of hiding an offense ([held-claims.md](held-claims.md)).

## Wrong guesses

| Guess | What happened |
| --- | --- |
| Small sets can wait a second for their comparison, like large ones | A holder that lost power within that second forgot a yes and a no that it had both received, and an existing test failed. An arrival is now compared with the signer's other small sets. |
| The node's limits on inlining double the cost of the comb verifier | With and without them it took 13 to 21 us on a loaded machine, with no consistent difference. |
