# Where the time goes on 600 nodes

## The question

Earlier runs gave medians of each node's stage times. They do not show which nodes a block waits for, nor whether those nodes compute or wait.
On 600 one-core nodes at 3,000/s, when have half, 90% and all of the nodes passed each stage of a block, what do the cores do meanwhile, and why are
the last ones last? One machine has the cores for 22 nodes, and no network delay.

## Method

The layout is that of [Performance](../docs/reference/performance.md#method). Every node logged each final block's stages (`CIRRANE_LOG_LEVEL=debug`, about 2 ms of CPU time a second), and
a sampler on each machine read `/proc/stat` for each node's core and `/proc/PID/task` for its threads every 2 s. Clocks were set against one machine before the run, and had drifted by up to 18 ms after it.
That step was new: the generators' clocks had been 40 to 67 ms behind the others'. If earlier clusters were alike, their latencies from the deciding answer are too low by that much.

**The limit.** The one-way delays are 15, 25 and 35 ms. With the leader in the middle region, the farthest member's proposal needs 25 ms to reach it, 50 for the opening block and the ballots, 25 for the deciding block, and 35 for each of the two rounds of votes:
170 ms. From a deciding answer it is 25 + 25 + 35 + 35 = 120 ms. A follower needs 12.3 us per proposal and two pairing checks per block, so 73 ms of CPU time a second at 12 blocks a second; counting delayed ballots adds 24.

## Before the speed work: `99527ed3`

One run at 3,000/s. Times are in ms. A stage counts from the block's timestamp, which a leader chooses when it starts the block. Its cell has the time at which half of the nodes, 90% and the last one
had passed it, each as the median over the blocks.

| | `unanimous` | `delayed` |
| --- | --- | --- |
| **A request: typical; slowest 1%; limit** | **379; 519; 170** | **716; 1,771; 120** |
| From acceptance to the opening block: mean; p99 | 110; 229 | 294; 842, before the answer |
| From there to the deciding block | 160; 287 | About 570 from the answer, by subtraction |
| From there to the commit | 104; 149 | 153; 298 |
| From there to the receipt | 1; 8 | 21; 282 |
| Between two blocks of a leader: p50; p99 | 79; 129 | 145; 325 |
| Changes of leader: gap p50; share of the time | 136; 9% | 318; 19% |
| The leader has sent the block | 59 | 98 |
| Received: half; 90%; last | 83; 105; 394 | 140; 201; 1,155 |
| Executed | 89; 113; 481 | 153; 227; 1,463 |
| Verified (only nodes in time do that) | 94; 118; 250 | 164; 225; 362 |
| Synced | 94; 119; 248 | 158; 214; 379 |
| Notarized | 141; 155; 266 | 228; 253; 422 |
| Committed | 185; 199; 6,817 | 290; 322; 13,955 |
| **The long tail, from 90% to the last** | **6.6 s** | **13.6 s** |
| A core's second, median; 90th percentile of the nodes: computing | 305; 372 (limit 73) | 509; 602 (limit 97) |
| The kernel: sending, receiving and files | 96; 189 | 96; 228 |
| Waiting for the disk | 20; 37 | 9; 13 |
| Lost to other tenants | 47; 226 | 32; 146 |
| Idle, waiting for the next block or certificate (median) | 506 | 312 |
| Threads: replica; signatures; collector; policy | 205; 49; 8; 2 | 253; 81; 75; 44 |
| The replica is runnable, and another thread has the core | 108 | 198 |

**Why the last ones were last.** A slower machine. Nearly every node among the last 1% had no idle time, and had lost 13 to 58% of its core. One that lost 45% was the last for every block, and fell from 7 to 39 s behind: catching up cost it no less than
following does. The 98 proposals that expired unexpectedly under delayed votes probably hinged on it. No quorum waited for these nodes, but their members' receipts did.

**What follows.** Under prompt votes the nodes mostly wait, for two block intervals and for the votes' hops, so the coordination must change. Under delayed votes they are busy, and 420 ms pass between an answer and the start of the block that records it:
there each node needs less to do, and a record a shorter path. The tail needs a catch-up that is cheaper than following.

The same run had a longest gap of 1.02 s at a weight change. After the pause of the three heaviest, 2,522 of 150,067 proposals had no receipt, the p99 of the others was 45 s, and nodes reached 1,330 MB.

## With terms and paced records

The question: what do a leader that stays, fewer records and cheaper receipts gain at 600 nodes, and which of the fault and overload steps, never run under rules version 4, is now the worst?

One run of `3a5f1d55`, on another cluster. It had a leak of native memory that was fixed minutes later, so its memory says nothing. The 8 GB data disk of each machine was full after 440 s, which was our error; every node stopped with that cause,
and the steps from the weight change on are void, as are the last seconds of `delayed`.

| Step | p50; p99, ms | Blocks/s | Records/s | Idle ms/s of the median core | What set the p99 |
| --- | --- | --- | --- | --- | --- |
| `cold` | 398; 597 | 11.9 | 81 | 466 | Slow machines |
| `independent` | 411; 903 | 11.6 | 6,915 | 444 | Our profiler's start on the leader. The other seconds had 465 to 600. |
| `mean-rate` | 245; 372 | 16.5 | 227 | 682 | |
| `throttle` | 403; 718 | 12.0 | 86 | 569 | The first two seconds |
| `stall` | 385; 462 | 12.4 | 142 | 530 | |
| `kill-leader` | 371; 776 | 12.0 | 116 | 525 | Gaps of 235 to 335 ms |
| `pause-independent` | 466; 2,010 | 11.1 | 6,611 | 441 | The returning nodes, which needed 11 s |
| `flood` | 423; 732 | 10.0 | 70 | 532 | Objections ended 13 terms |
| `delayed` | 485; 1,093 | 7.5 | 7,208 | 254 | Nodes that lost over 15% of their core, and lagged by up to 7 s |

Two guesses were wrong. Terms removed the changes of leader, and left the median under prompt votes where it was: a decision takes about 2.5 block intervals and 130 ms, and the leader's replica thread, at 510 ms a second, sets the interval.
At 7/s a block still cost the leader 24 ms and a follower 11, so most of that is a fixed cost. And pacing did not lower the number of records, which rose from 5,287 a second, although the median from the deciding answer fell by 230 ms.

## With a shorter interval and paced late records

The question: do the interval that follows the load, the corrected pacing and cheaper counting bring `delayed` under 500 ms, and does the ledger now recover from the pause and from an overload?

One run of `31e20bc7`, on a third cluster, whose machines needed 10 to 15% more time for the same work. **It was much worse, and collapsed.**

| Step | p50; p99, ms | No receipt | Unexpected expiries | Blocks/s | Records/s | Median core; resident MB |
| --- | --- | --- | --- | --- | --- | --- |
| `cold` | 441; 636 | 0 | 0 | 16.0 | 380 | 0.52; 630 |
| `independent` | 554; 6,354 | 0 | 0 | 14.5 | 8,339 | 0.57; 650 |
| `delayed` | 711; 49,617 | 3,047 of 314,553 | 1,885 | 8.3 | 2,545 | 0.64; 1,136 |
| `pause-delayed` | 2,326; infinite | 35,683 of 149,914 | 53 | 3.9 | 1,374 | 0.52; 1,175 |
| `overload` | 13,874; infinite | 75,882 of 179,705 | 146 | 3.9 | 1,504 | 0.55; 1,180 |

Three changes that had each gained on one node or in the simulator failed here.

| Change | What happened | Then |
| --- | --- | --- |
| Blocks every 50 ms, if the leader has the time | The leader had it, and the slower followers did not. From the sending of a block to its commit took 179 ms, against 133. Six nodes fell 7 to 180 s behind, and never returned. | Back to 70 ms |
| Objections | A change of leader left a backlog, whose inputs were then overdue under the next leader. From then on a term lasted 2 s, and the gaps took 23 to 44% of the time while the followers were idle. | A node objects later in a backlog |
| A larger young generation, and adaptive marking | The heap grew to its limit around 236 MB of live data, and the mean pause doubled to 37 ms. | Reverted |

The samples also showed a flaw of our layout. The last of a machine's seven nodes shares its core with 130 to 380 ms a second of other work, against 50 for the others, and nearly all the nodes that lagged in the three runs were those.
Later runs put six nodes on a machine.

## With those changes reverted

The question: is the collapse gone?

One run of `93ef6a04`, with six nodes on a machine, so the layout has a share in the gain. No outcome was wrong, and no node stayed behind.

| Step | p50; p90; p99, ms | No receipt | Blocks/s | Records/s | Median core; resident MB |
| --- | --- | --- | --- | --- | --- |
| `cold` | 374; 424; 487 | 0 | 13.0 | 90 | 0.46; 629 |
| `delayed` | 402; 608; 4,544 | 0 | 9.9 | 3,190 | 0.62; 800 |
| `epoch-change` | 398; 586; 4,292 | 0 | 10.3 | 3,171 | 0.63; 815 |
| `pause-delayed` | 468; 1,685; 7,659 | 109 of 149,932, all refused | 8.6 | 2,541 | 0.59; 983 |

The p99 under delayed votes came from two of the nine generators. For tens of seconds, the receipts from all of a generator's nodes were up to 19 s late at once, while those of the other seven generators were within 0.33 s of the first client's.
A generator needed 5 to 7 ms of CPU time per receipt, and both had high scheduling delays. Later runs have twelve generators of eight cores.

## 1,000 nodes

The question: does a ledger of 1,000 nodes start and decide at the peak at all, and what do the 400 further nodes cost? It has never run.

One run of `6beb7201`, with seven nodes on each of 145 machines and no webhooks. The table of weights is that of 600 nodes with 400 light ones added, which hold 7% of the weight. Every proposal got its expected outcome, under one leader throughout.

| Step | p50; p99 of the worst threshold, ms | Blocks/s | Records/s | Committed: half; 90%; last | Median core; resident MB |
| --- | --- | --- | --- | --- | --- |
| `cold` | 422; 553 | 12.1 | 1,460 | 221; 239; 19,193 | 0.47; 638 |
| `unanimous` | 409; 506 | 12.0 | 1,503 | 211; 230; 16,632 | 0.43; 658 |
| `independent` | 469; 722 | 11.4 | 10,287 | 238; 261; 14,397 | 0.54; 663 |

The further nodes add about 30 ms, most of it in collecting the votes. Under unanimous votes 1,500 records a second missed their aggregate, against 90 on 600 nodes; we did not find out why. Three light nodes stayed 3 to 19 s behind.
Two of them had lost little to other tenants, and spent a quarter of their core in the first-tier compiler for the first minute of load.

## The release candidate on 600 nodes

The question: what are the figures of this release with twelve generators, are the refusals in the pause gone, and does the ledger recover from an overload?

One run of `5987b8f9`, with six nodes on a machine. No outcome was wrong. Through the 3 minutes of `delayed`, `epoch-change` and `pause-delayed`, all 539,578 proposals got their receipts, where release 0.3.0 had collapsed.
**The ledger did not recover from the overload** in the 20 s of normal load that followed it, and terms stayed short for about 20 s after that load had ended. [Performance](../docs/reference/performance.md) has each step's figures.

The columns are as in the first table. "Return" is the 15 s after the three heaviest resumed; its request figures cover the whole step.

| | `unanimous` | `independent` | `delayed` | Return | After the overload |
| --- | --- | --- | --- | --- | --- |
| **A request: typical; slowest 1%; limit** | **378; 486; 170** | **418; 580; 170** | **417; 649; 120** | **470; 4,897; 120** | **1,434; 19,963; 120** |
| Between two blocks: p50; p99 | 80; 116 | 86; 133 | 107; 211 | 133; 311 | 273; 1,271 |
| Changes of leader | 0 | 0 | 0 | 0 | 10 in 23 s |
| Records per second | 62 | 6,827 | 3,187 | 2,266 | 1,104 |
| The leader has the block | 57 | 62 | 76 | 71 | 87 |
| Received: half; 90%; last | 75; 97; 131 | 81; 107; 183 | 113; 152; 421 | 133; 233; 1,355 | 139; 182; 336 |
| Executed | 80; 104; 153 | 88; 115; 215 | 125; 173; 509 | 206; 315; 2,236 | 168; 221; 454 |
| Verified (only nodes in time) | 87; 111; 170 | 92; 120; 195 | 128; 174; 306 | 210; 340; 683 | 175; 230; 346 |
| Synced | 85; 108; 168 | 93; 120; 186 | 128; 174; 300 | 209; 338; 672 | 175; 231; 347 |
| Notarized | 138; 150; 195 | 148; 163; 206 | 196; 215; 318 | 430; 497; 747 | 243; 259; 381 |
| Committed | 184; 198; 247 | 195; 212; 275 | 253; 274; 522 | 584; 677; 9,926 | 304; 330; 513 |
| **The long tail, from 90% to the last** | **49** | **63** | **248** | **9,249** | **183** |
| A core's second, median; 90th percentile: computing | 414; 495 (limit 73) | 508; 611 | 631; 744 (limit 97) | 648; 761 | 502; 604 |
| The kernel: sending, receiving and files | 104; 131 | 106; 132 | 97; 131 | 117; 157 | 91; 123 |
| Waiting for the disk | 7; 12 | 6; 10 | Under 9 | Under 9 | Under 9 |
| Lost to other tenants | 2; 39 | 2; 59 | 3; 45 | 3; 44 | 2; 34 |
| Idle, waiting for the next block or certificate (median) | 465 | 368 | 247 | 211 | 388 |
| Threads: replica; signatures; collector; policy | 260; 58; 8; 0 | 288; 106; 14; 3 | 367; 76; 41; 56 | 345; 65; 99; 49 | 276; 47; 63; 42 |

The median node computed for longer than in the first run, but lost far less to other tenants. The two clusters had different machines, so their CPU times do not compare the builds.

**Why the last ones were last.** Under prompt votes, the six slowest nodes of `unanimous` had each lost about 30% of their core to other tenants. Under delayed votes they had lost little, and needed 760 to 860 ms of
computing a second for the median's work, so their processors were probably slower. After the pause the last were the three returning nodes, whose cores were full, and then nodes that sent the receipts of the
38,522 waiting proposals: those spent 125 to 190 ms a second on receipts and 150 to 230 on collection.

## What stands in the way

The p99 is 2.9 times the limit under prompt votes and 5.4 times under delayed ones. The aim was twice.

| Obstacle | The measurement | What would remove it |
| --- | --- | --- |
| A decision needs two blocks in turn | Of 368 ms, 99 pass before the opening block, 161 between it and the deciding one, and 106 until the commit. The cores are idle for almost half of the time. | Ballots before ordering, which changes the format and was not prototyped |
| The leader's core sets the interval | It has a block 57 to 76 ms after its timestamp. Blocks every 50 ms [overran the slower followers](#with-a-shorter-interval-and-paced-late-records). | A lower fixed cost per block: at 7/s the median node still uses 0.31 of its core |
| Little headroom under delayed votes | The median core is 75% busy, with [a flat profile](execution-cost.md#what-stands-in-the-way). At three times the peak, 3,762 proposals a second were decided. | Fewer records, so again the format |
| A returning node replays at under three times the chain's pace | The three needed 20 to 23 s for a pause of 30 s, with 63% of the core in the replica | Trusting a certified tally instead of counting it again |
| [Short terms after an overload](leader-terms.md) | Nodes objected to each leader within 2 s. Blocks came at 3 a second, while the median core was 39% idle. | Terms that outlast a backlog. [A first step](leader-terms.md#objections-after-an-overload) followed this run. |

## After the change to backlog detection

The question: do terms now outlast an overload on 600 nodes, and what do the real leader and followers compute meanwhile? The simulator only guesses at a cold leader, and one machine has neither the 600 senders nor their delays.

One run of `7aeba6f1`. **They did not.** The overload had 3,345 decisions a second. Eight nodes led in it and the next 20 s, which had 3.2 blocks a second, 945 refusals, 4 unexpected expiries and a p99 of 15 s.
The leaders were 12 to 43% idle meanwhile, so limits set the pace, and not their cores. The pause had a p99 of 5,820 ms, and nearly all of that delay arose after the resume.

| Share of the replica thread, by async-profiler | Follower, `unanimous` | Follower, `delayed` | Leader, `delayed` |
| --- | --- | --- | --- |
| Its CPU time, ms/s | 284 | 380 | 559 |
| Certificates | 18% | 10% | 6% |
| Receiving and decoding a block's parts | 10% | 14% | |
| Counting records | Under 2% | 20% | 13%, and 10% to assess and verify them |
| Deciding, the map of values and the state's rows | 17% | 16% | 10% |
| Commits | 14% | 11% | 9% |

No single function had over 7%.

## With a central leader, early blocks and the changes for overloads

The questions: do the slower followers sustain early blocks under prompt votes, which fixed 50 ms blocks once overran? Does the lead settle in the middle region? And do the ledger's queues now drain after a pause and an overload?

One run of `127ca6cb`, and then its first three steps on the same machines with `block_interval_ms` set to 70, which turns early blocks off. Cells are the p50 and the p99 of the worst threshold, in ms.

| Step | `127ca6cb` | Its leader's region | With 70 ms, and a leader in the middle |
| --- | --- | --- | --- |
| `cold` | 343; 538 | West | 328; 518 |
| `unanimous` | 327; 391 | West | 322; 408 |
| `independent` | 343; 512 | West | 362; 533 |
| `mean-rate` | 227; 318 | Middle | |
| `delayed` | 378; 625 | Middle | |
| `pause-delayed` | 447; 1,862 | Middle | |

The followers sustained 16.5 blocks a second, for 0.08 to 0.11 more of the median core. [The lead did not settle before the load](central-leader.md#on-600-nodes). The overload had 3,646 decisions a second. The next 20 s had
308 refusals, no unexpected expiry and a p99 of 2.3 s, so the ledger no longer collapsed, but it had not recovered.

## All steps on 600 nodes

The question: what are the figures of the final code, also in the steps that have never run under rules version 4 at this size: blocs, a slow link, a partition and the higher rates?

One run of `6b4bab34`. Its `delayed` step followed the partition, and refused 3% of the proposals. That leaves a question for a second, short run: was that the partition's aftermath, or did the last commits break delayed votes?

[Performance](../docs/reference/performance.md) has the figures of both. The short run, on another cluster, refused nothing in `delayed`, so it was the aftermath. **But it was worse than the run of `127ca6cb`**: 881 against 625 ms, and 9,829 against 1,862 in the pause.
Its two leaders under `delayed` were remote and 3 to 9% idle, against a central one that was 12% idle. A third, cold leader took over 3 s before the paused nodes returned, and was 1% idle. One run of each cannot separate that from the machines or from the later commits.

The lead reached the middle region before the load in both runs. In the long one, that leader had many clients, and declined 0.5 s into the load. Those two seconds set the p99 of `cold`; the others had 408 to 489 ms.

| Seconds from the end of the partition | What ran | Blocks/s | Leaders | Idle ms/s of the median core |
| --- | --- | --- | --- | --- |
| The 58 before it | Unanimous votes; the others' median stayed near 340 ms | 13.3 | 1 | 591 |
| 0 to 19 | The west replayed, and lagged by up to 16 s | 5.1 | 5 | 409 |
| 19 to 39 | The waiting proposals were decided, and clients sent those that they had held | 4.2 | 5 | 310 |
| 39 to 67 | The 100,000 proposals of the manual backlog | 4.2 | 5 | 424 |
| 67 to 119 | `delayed` | 3.5 to 4.8 | 13 | 272 to 376 |
| 119 to 172 | `delayed`, draining at 300 to 600 a second above the peak | 7.3 to 8.7 | 1 | 145 to 215 |

So the loop of short terms is still there, with terms of 5 s in place of 2. The followers were idle for over a quarter of the time while it lasted, and the backlog drained only once a leader stayed. In those two minutes the nodes logged 3,678 objections over a record, from all three regions, and 823 over a
proposal. We did not find which records waited. Of the step's 300,079 proposals, 47,044 got no receipt; the report does not say how many of those came from the west. No test reproduces this.

The next thing to try is a rule under which objections end no term while the chain drains at its usual rate. It weakens the bound on a censoring leader unless each input's age is bounded some other way, so it needs a model first.

## After the fixes of the leader changes

The questions: do [marked inputs](marked-inputs.md) end the loop of short terms after an overload, a partition, a power loss and a mass restart? What holds delayed votes under 6,000 a second: a limit of the leader, its core, or the followers' cores?
And what do 600 restarted nodes compute before they are ready? One machine has neither the 600 senders of records nor the delays that the opening window measures.

One run of `5c34c2db`, with seven nodes on a machine, async-profiler in every node, and shortened steps. Two vCPUs of each machine serve its network, and we had spared only one, so each sixth node lost a quarter of its core.
Three of those fell up to 80 s behind, which probably explains the 15 to 95 unexpected expiries of each step from the pause on. No proposal was wrongly passed or rejected.

| | `cold` | `delayed` | Return | `delayed` at 6,000/s | After a power loss |
| --- | --- | --- | --- | --- | --- |
| **A request: typical; slowest 1%; limit** | **343; 855; 170** | **460; 989; 120** | **479; 1,968; 120** | **846; 4% refused** | **52% without a receipt** |
| Between two blocks: p50; p99 | 67; 112 | 142; 321 | 112; 210 | 157; 478 | 137; 878 |
| Decisions; records per second | 2,971; 99 | 2,824; 3,158 | 4,368; 2,380 | 4,126; 3,161 | 1,744; 728 |
| Received: half; 90%; last | 70; 83; 1,248 | 112; 137; 1,574 | 140; 295; 1,862 | 185; 385; 2,477 | 123; 271; 3,062 |
| Executed | 75; 89; 1,218 | 122; 151; 2,765 | 195; 400; 2,390 | 231; 456; 5,653 | 135; 341; 3,203 |
| Notarized | 125; 135; 192 | 171; 185; 231 | 403; 481; 898 | 389; 444; 648 | 398; 462; 1,134 |
| Committed | 167; 177; 6,297 | 217; 231; 3,597 | 562; 694; 26,626 | 500; 639; 73,570 | 546; 941; 126,205 |
| The median core's second: computing; kernel; disk; other tenants; idle | 444; 113; 4; 9; 399 | 506; 104; 4; 11; 347 | 641; 124; 2; 12; 175 | 663; 104; 2; 14; 149 | 605; 112; 1; 19; 187 |
| Its threads: replica; collector; compilers | 259; 5; 142 | 275; 14; 83 | 342; 99; 59 | 367; 99; 26 | 295; 24; 173 |
| The leader: replica; collector; idle | 642; 12; 0 | 568; 48; 0 | 429; 107; 245 | 599; 169; 6 | Five leaders |

**Why the last ones were last.** They shared a core with the network. So did the leader of `delayed`, whose blocks came up to 90 ms late while the followers were a third idle. The pace of a leader thus depends on its machine, which may be all that separated 625 from 881 ms above.

**The overload kept its leader**, and objections ended one term in the 20 s after it. The ledger decided 3,600 to 4,500 a second with the leader and the three heaviest nodes at the end of their cores, so no limit of the leader holds it back. Three changes of the pacing were tried in the same run, for 20 s each at 6,000/s:

| Change | Decisions/s | Records/s | p50, ms | Objections |
| --- | --- | --- | --- | --- |
| None | 4,126 | 3,161 | 846 | 0 |
| Twice the pause between records | 4,286 | 2,719 | 951 | 0 |
| An opening window of 1 s, and blocks of a quarter of it | 4,570 | 2,096 | 1,152 | 1 |
| 2.5 times the pause, a window of 0.8 s, and blocks at least 150 ms apart | 4,674 | 1,474 | 1,303 | 4 |

Half the records gain 13%, because the cost follows the words of the records, and a late ballot is nearly alone in its word at any of these pauses. None was kept. The leader's replica thread is flat too: of 592 ms/s, counting has 49, the other execution 60,
assessing 33, verifying 48, sending 23, receiving about 100, the detector 31, and the profiler could not attribute 125.

The other steps found [an overflow of the leader's pool](backlogs-overflow-pool.md), [starved late records](late-records-share-cold-pages.md) and [the cost of a restart](restart-of-all-nodes.md). 40 weight changes stopped the receipts for 823 ms. Of 50 wiped nodes, 90% were ready after 43 s.

## With those fixes

The question: do the partition, the power loss and the mass restart now end without a loop of short terms, and with every receipt? Their causes need hundreds of senders.

One run of `cd55ac6b`, with six nodes on a machine and the profiler in a quarter of them. The steps followed each other with their full lengths, and the power loss was a kill. No proposal was wrongly passed or rejected.

| Step | Before, with shorter faults | Now | Terms that objections ended |
| --- | --- | --- | --- |
| The west is cut off for 60 s | The others' p99 was infinite | Their p99 was 1,408 ms, with every receipt. The west replayed for 22 s, and the p99 was under 1 s again 28 s after the return. 28,479 proposals had no receipt and 257 expired. | 5; [four over late records](late-records-share-cold-pages.md#the-first-fix-did-not-suffice) |
| All nodes are down for 10 s | 98,594 of 191,399 had no receipt | 1,700 of 239,972 were refused, and 34 expired. 90% were ready after 22 s. One leader then drained the backlog at up to 7,500 a second, which ended 57 s after the start. | Up to 3, [in the first 7 s](backlogs-overflow-pool.md#after-a-restart-of-all-nodes) |
| 150 nodes are down for 30 s, and 50 lose their disks | 77,925 of 255,621 had no receipt | All had one, and 84 expired. 90% of the intact nodes were ready after 49 s, and of the wiped ones after 55 s. Seven needed over 70 s. | 3 |

We did not sort the partition's failures by region. A proposal that a western member submits in its first 22 s has passed its deadline of 60 s before its nodes are ready.

| | Draining after the power loss | The 150 nodes return |
| --- | --- | --- |
| Between two blocks: p50; p99 | 119; 327 | 169; 3,539 |
| Proposals; decisions per second | 6,353; 6,232 | 982; 3,279 |
| Received: half; 90%; last | 141; 444; 4,545 | 141; 440; 3,843 |
| Executed | 164; 630; 7,672 | 278; 760; 4,493 |
| Committed | 554; 973; 17,232 | 764; 2,978; 43,892 |
| The median core's second: computing; kernel; idle | 771; 90; 92 | 528; 151; 264 |

The restarts themselves ended no term: one leader stayed from 22 s after the power loss until the returning weight made about 50,000 old proposals decidable. Blocks with their decisions took 250 to 450 ms to execute, since a node opened a segment's file for each
proposal. Commits then stalled, and six leaders followed each other in 25 s.

## With cheaper execution

The question: what do delayed votes, the pause and 6,000 a second reach with the changes to execution and to the collector, and does the larger opening window harm them?

One run of `03e246ba` under rules version 5, with six nodes on a machine, no profiler and short steps. No outcome was wrong, and no proposal expired unexpectedly. It ran on another cluster than the first run above, with a better layout, and no run alternated the builds.
So the comparison credits no single change; [the replay benchmark](execution-cost.md) has those figures.

| | `delayed`, 30 s | The 15 s after the pause | `delayed` at 6,000/s, 18 s |
| --- | --- | --- | --- |
| **A request: typical; slowest 1%; limit** | **331; 493; 120** | **418; 7,003; 120**, for the whole step | **583; 1,438; 120** |
| Between two blocks: p50; p99 | 88; 192 | 124; 4,411 | 174; 431 |
| Decisions; records per second | 2,982; 3,377 | 3,804; 1,788 | 4,603; 3,751 |
| Received: half; 90%; last | 98; 120; 2,144 | 131; 168; 1,797 | 152; 224; 723 |
| Executed | 105; 133; 2,972 | 144; 188; 3,002 | 169; 251; 3,803 |
| Notarized | 153; 173; 232 | 230; 257; 404 | 257; 277; 352 |
| Committed | 200; 214; 7,567 | 315; 353; 8,882 | 316; 342; 8,415 |
| The median core's second: computing; kernel; disk; other tenants; idle | 552; 87; 4; 6; 330 | 511; 124; 2; 12; 321 | 559; 89; 3; 10; 315 |
| Its threads: replica; collector; compilers | 326; 15; 77 | 285; 81; 61 | 342; 31; 23 |
| The leader: replica; collector; idle | 573; 29; 93 | Three leaders | 688; 80; 1 |

**Why the last ones were last.** Four light nodes had no idle time, on slow machines or with a third of the core lost. After the pause they were the three returning nodes, which replayed for 7, 12 and 14 s.

At 6,000/s the followers now have room, and commits take 316 ms in place of 500. The excess waited at the nodes, so the raw p99 was 19 s. Nothing was refused, which a longer step would have changed.

### What stands in the way now

| Missed figure | The measurement | What would remove it |
| --- | --- | --- |
| 6,000/s under delayed votes: 4,600 | The leader's core was full, with a flat profile, while the median core was a third idle | A leader that does less than a follower's execution and its own checks together, or fewer words per ballot. Both change the protocol. |
| A p99 of 750 ms in the pause: 7,003 | No block for 4.4 s. The leader was held up for 570 ms while it sent the receipts of the waiting proposals, and lost its term. 489 nodes took its successor for silent at once, but without the three heaviest they were no quorum, and the others waited 1.5 s for the window's limit. Three more windows had no block. | Nodes that learn of a third of the nullify votes from a collector, which is a new message; and leaders that shed their clients' receipts |
| Recovery 6 s after the resume: 18.5 s to the last receipt | The replay, above | A replay at five times the peak |
| Ready 15 s after a power loss: 22 s | [The phases](restart-of-all-nodes.md) | A quicker start of the JVM and the state, which take 6 s, and a stall timeout that one slow node cannot prolong |
| 768 MB: 1,359 | The median node had 760 MB before the pause, and 968 after it | Not traced |

We did not alternate `127ca6cb` and `6b4bab34`. Within the first run above, two leaders on different machines had 142 and about 115 ms between their blocks under the same build.

## The peak under faults on one machine

One run of the single-machine load test with all of these changes, on an idle machine, beside one run of `5c34c2db` some hours earlier. No proposal failed in either. Both miss the limits for the pause and for the wait beyond it.

| | `5c34c2db` | After |
| --- | --- | --- |
| p99, delayed votes | 125 ms | 123 ms |
| p99, weight changes | 148 ms | 137 ms |
| p99, pause | 976 ms | 632 ms |
| p99, restart | 286 ms | 335 ms |
| Longest wait beyond the pause | 8.8 s | 7.1 s |
| Restart | 7.4 s | 7.0 s |
