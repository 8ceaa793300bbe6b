# The node's garbage collector

## Problem

With the serial collector, a node of 600 stopped for 190 ms at the median and for up to 800 ms at each full collection. That happened
every few minutes under prompt votes, and every 23 s under `delayed`. One such pause of a leader or a gateway set a run's p99. The budget
is 15 ms of collection per second, no pause over 15 ms, and 768 MB of resident memory.

## What a heap holds

Heap dumps with the unreachable objects included, and a dominator tree of each part, show what is live and what was promoted in vain.
They are of one real follower among 599 emulated peers at 3,000/s.

| Live, MB | `independent` | `delayed` with 100,000 open proposals |
| --- | --- | --- |
| Comb tables | 25 | 25 |
| Row hashes, key versions and opened IDs | 17 | 22 |
| Packed ballots for receipts | 14 | 34 |
| Tallies and their deltas | 2 | 22 |
| Terms of batches | 2 | 14 |
| Write buffers and scratch arrays | 5 | 11 |
| Votes kept as evidence; recent blocks for peers | 3; 3 | 4; 3 |
| All | 95 in 470,000 objects | 163 in 540,000 |

The first guess was that a large live set made full collections long. It is nearly all primitive arrays already. The first full
collection of a process took 168 ms with 14 MB live, and a quarter of a later one went into compiled methods. No packing reaches 15 ms.

The second guess was that promotion could be avoided. Under `independent` a third of it was the blocks kept for peers, a quarter the
terms of batches, which the rules keep for 10 s, and most of the rest evidence and indexes that live for 30 to 60 s. Under `delayed` the
survivor space overflowed, and dead old objects then kept pending blocks alive: 8 MB/s, where G1 promoted 2 to 3. Moving each of these off
the heap would make full collections rarer, and the next cache or backlog would bring them back.

## Options

Side by side on 600 one-core nodes, every fifth with the same options, in one run. CPU is the median in ms per second, and pauses are the
median, the p99 and the maximum in ms. The `delayed` step collapsed, for other reasons.

| | `unanimous`: CPU, pauses | `independent` | `delayed` | Resident MB |
| --- | --- | --- | --- | --- |
| Serial, 64 MB young, full collections by a trimmer | 412; 12, 33, 282 | 506; 17, 69, 417 | 502; 21, 261, 761 | 432, 484, 662 |
| Serial, 128 MB young, tenuring at age 2 | 412; 22, 48, 288 | 496; 31, 195, 519 | 484; 38, 302, 532 | 496, 543, 722 |
| **G1**, 4 MB regions, tenuring at age 5 | 421; 17, 47, 73 | 508; 13, 42, 65 | 543; 18, 67, 164 | 520, 533, 715 |

An [earlier comparison](jvm-options.md) had put G1 5% behind, and Shenandoah 25%. G1 replaces the serial collector, and the trimmer with its
exceptions for leaders is gone.

| Setting | Reason |
| --- | --- |
| Tenuring at age 1 | What survives two collections lives for many seconds, so each further copy is wasted. Age 2 promoted a third less, and its median pause under `delayed` was 15 ms against 12 on a loaded machine. |
| No class unloading while marking | The remark pause takes 1 ms. A node loads no classes that it could drop. |
| No refinement thread, one worker | There is one core. Scanning the dirty cards takes 2.5 ms of a pause. |
| Marking at a nice value of 5 | A cycle takes 170 to 200 ms of wall time, and the JVM gives its thread the highest priority. No option lowers that thread alone. |
| No growth for pause time | By default G1 grows a heap far below its limit once pauses take a few percent of the time, which is why it seemed to need a small limit. With `GCTimeRatio=1` alone, one overloaded node of 600 still jumped from 413 to 725 MB, so the step is zero as well. |
| Marking starts at 80% ([now 58%](return-of-missing-weight.md)), and a cycle adds no free space | The two percentages must add up to less than 100. With 70% and 35%, each cycle raised the next threshold, and the heap grew from 260 to 388 MB in 25 s. With 10% free it ended 25 to 50 MB above its highest use. |
| The default regions of 1 MB | With 4 MB, arrays of 2 MB held 90 MB of regions under `delayed`. An array of a power of two is the worst case, so the packed ballots' chunks are slightly smaller, and ID sets grow by half. |

A second run compared settings of G1, every fourth node with the same. Cells are the collector's ms per second, then pauses as above.

| | First load | `independent` | `delayed` | Resident MB under `delayed` |
| --- | --- | --- | --- | --- |
| As in the table | 17; 26, 75, 143 | 16; 11, 27, 64 | 50; 19, 99, 168 | 700 |
| Tenuring at age 2 | 13; 20, 73, 117 | 20; 13, 40, 59 | 48; 18, 102, 190 | 700 |
| 32 MB young | 23; 13, 56, 113 | 25; 10, 24, 70 | 83; 15, 57, 118 | 661 |
| **A heap that is touched at the start** | 10; 12, 41, 61 | 17; 11, 30, 47 | 50; 19, 102, 239 | 701 |

A first write to a page costs about 9 us on these virtual machines, and G1 reaches every region within a minute anyway. A signer, and
the nodes of a loopback network with more nodes than cores, do not touch their heap.

Under `delayed` a heap of 256 MB was always above its threshold, so marking never stopped. Each cycle also makes every compiled method pass a
barrier again, which took 15 ms per second. In a third run, with a saturated `delayed` step:

| Initial heap, threshold | `unanimous` | `independent` | `delayed` | Resident MB |
| --- | --- | --- | --- | --- |
| 256 MB, 75% | 7; 10, 21, 52 | 11; 12, 23, 62 | 54; 21, 101, 148 | 503, 521, 681 |
| 336 MB, 80% | 7; 11, 28, 58 | 11; 12, 25, 38 | 42; 20, 87, 169 | 584, 602, 710 |

We chose 320 MB and 80%, at which the young generation just fits above the threshold. It costs 64 MB under prompt votes, and little in the
worst case, where the heap grows past both sizes. Touching it delays a start by about a second.

## Result

One run on 600 one-core nodes with these settings. Other changes of the same day made blocks smaller and ended the collapse under `delayed`.
No node ran a full collection.

| Step | Collector, ms per second | Pauses: median, p99, maximum | Peak resident MB: median node, worst |
| --- | --- | --- | --- |
| `unanimous` | 5 | 9, 19, 62 | 597, 608 |
| `independent` through a pause of the three heaviest | 11 | 12, 30, 58 | 629, 685 |
| `delayed` | 24 | 15, 61, 117 | 682, 741 |
| Its epoch change | 31 | 16, 51, 166 | 689, 754 |
| Three times its rate, and afterwards | 51 | 20, 105, 217 | 742, 909 |

The budget for time is met under prompt votes, and that for a pause only at the median. Overload exceeds 768 MB. A saturated node has over 16 MB of
blocks in flight and promotes up to 20 MB/s, so a heap with 200 MB live held 350 MB after a collection. Fewer mixed collections per cycle would
free that sooner for longer pauses, and were not tried. Neither were regions of 2 MB.

## Garbage

A pause copies the blocks in flight, 6 to 9 MB, whatever the young generation's size. Less allocation therefore gives fewer pauses, not
shorter ones. Of 76 MB/s under `delayed`, the block log's two encodings were 4.8, shared receipts' reading of a block that was still in memory
6.0, and the flush's copy of each row 3.0. These are removed. No other site has over 4%.

Jackson kept its buffers per thread, and each API request has a new virtual thread. While a backlog was submitted over HTTP, those buffers
were over a third of 300 MB that four seconds promoted. They are pooled now.

## Resident memory

The growth from 500 to 730 MB within five minutes was no leak. Caches filled up to their limits, a pause filled the pages of proposals, and
the heap followed the live set. One real node among emulated peers stayed between 620 and 665 MB from the third to the 18th minute, of which 15
were `delayed`. Its parts, from `smaps` and native memory tracking:

| MB | `unanimous` | `delayed` |
| --- | --- | --- |
| Heap | 260 | 314 |
| Startup cache | 88 | 88 |
| Direct buffers: proposals and Netty | 20 | 66 |
| Other `malloc`: RocksDB, TLS, compilers | 56 | 71 |
| Libraries | 37 | 37 |
| Compiled code | 22 | 28 |
| The collector's tables, stacks, metaspace | 31 | 32 |
| All | 514 | 636 |

The heap holds about 1.3 times the live set beside the young generation, so limits on the heap count most.

| Change | Saves |
| --- | --- |
| The index of recent batches forgets those that leave the state, and doubles its arrays in place of quadrupling | About 10 of 12 MB under `delayed` |
| ID sets grow by half | About 10 MB of regions |
| Packed ballots are limited to 48 MB in place of 72 | Only in overload |
| Pages of proposals are limited to 48 MB in place of 64 | 16 MB after a pause or a backlog |
| A tally table that is not reused loses its arrays | 11 MB that the first state of an epoch kept |
| 16 blocks for peers in place of 64, if the store can serve the rest | A third to a half of what prompt votes promote |

The savings are computed from the heap dumps, and were not measured singly. The goal of 400 MB is out of reach: 254 MB are outside the heap.

## Under rules version 4

On 600 nodes under `delayed`, a node had 917 MB and its collector took 75 ms a second. One real follower among 599 emulated peers showed why: 134 MB were live in a heap of 442.
About 28 MB survived each young collection, mostly tallies and decoded records in flight. The survivor space held 16, so 30 MB a second were promoted and died at once.

Tallies now reuse their arrays. We also tried a larger young generation with an adaptive marking threshold.
Single runs with 100,000 open proposals, on a busy machine:

| Young generation, threshold | Collector, ms/s | Pauses a second | Heap, MB |
| --- | --- | --- | --- |
| 64 MB, 80%, before the reuse | 76 | 2.7 | 442 |
| 64 MB, 80% | 22 | 1.6 | 358 |
| 160 MB, adaptive from 55% | 10 | 0.6 | 406 |
| 128 MB, adaptive from 45% | Not taken | 0.8 | 322 |

The last row had 618 MB resident: heap 322, startup cache 85, `malloc` with the proposals and RocksDB 73, other anonymous memory 68, libraries 34 and compiled code 30.
While it replayed a pause of 30 s, the heap reached 447 MB and the process 771.

**That failed on 600 machines, and was reverted.** The heap grew to 780 MB for 236 MB of live data, against 500 MB in the run before, and pauses doubled to a mean of 37 ms; other changes made that run slower too.
Real blocks were twice as large as the emulated ones, so about 55 MB were in flight and the survivor space overflowed again. Marking ran without a break, and a cycle lasts about ten collections
however far apart they are. It thus took 8 s in place of 4, and twice as much garbage outlived it.

With the earlier settings and fewer decoded blocks in flight, the next run on 600 machines had 761 MB on the median node under `delayed`, and 874 on the worst. After a pause of the three heaviest it had 931 and 1,270.
The limit of 768 MB is thus missed. The collector took 37 ms a second.

Shorter cycles look promising, but ran only against emulated peers and are not used. These are single runs with blocks every 150 ms, two at a time:

| Options | Heap, MB | Marking, ms/s | Median pause, ms |
| --- | --- | --- | --- |
| The launcher's | 400; 379 | 7; 4 | 14; 12 |
| `G1MixedGCCountTarget=4`, `G1OldCSetRegionThresholdPercent=20`, `G1MixedGCLiveThresholdPercent=60` | 374 | 4 | 10 |
| Those, and marking from 65%; from 70% | 325; 320 | 13; 8 | 14; 10 |

## Long deadlines

Four nodes with the 128 MB young generation and no startup cache took 7,000 unanimous proposals a second with deadlines of an hour, in sets of 50 per signature. After 20 minutes 7.8 million proposals were before
their deadline, 72% of an hour of the peak, and none had failed. The live heap was 151 MB at about 7 million. Resident memory was 664 to 743 MB, and had peaked at 744 to 796.

The lightest node was then wiped. It fetched a checkpoint of 401 MB with 8.0 million entries in 73 s, under that load, and rejoined 86 s after its start with a peak of 638 MB. The other nodes
peaked at 842 MB. In that round 290,856 of 844,600 proposals failed, which we attribute to the wiped node's own clients but did not check. Tallies of 600 voters were not part of this test.

## After a burst on 600 nodes

At 4,400 proposals a second under `delayed`, a median follower spent 100 ms a second in the collector, against 18 before the three heaviest had returned from a pause. Its resident memory rose from 750 to 1,060 MB, which looked like a leak.

It was none that one node shows. After 3 minutes at 5,000 a second, a follower of the replay benchmark had 200 MB live: hot tallies and their copies 43, comb tables 27, prepared receipts 24, terms 21, the map of values 12. A burst grows the heap,
and G1 shrinks it only until 40% are free. The young generation stayed at 112 MB in it, so the further memory was unused, while the large blocks in flight filled the survivor space and were promoted.

The runs below have 4,500 proposals a second, blocks of 150 ms that become final after 360, and cover the 40 s after the heaviest have been absent for 25. Two ran at a time, mostly without the startup cache. Each cell lists single runs.

| Change | Pauses and marking, ms/s | Copied, MB/s | Survivors, MB | Peak resident MB |
| --- | --- | --- | --- | --- |
| None | 64, 58 | | | 959, 893 |
| **The young generation is 28% of any heap** | 38, 48 | 44 | 32 | 967, 965 |
| **A follower frees a record's decoded words once it has counted them** | 59 | | | 846 |
| That, **and recent blocks drop their decoded parts, and signed messages get buffers of their size** | 54 | | | 881 |
| **All of these** | 42, 42 | 36 | 23 | 938, 913 |
| All, with regions of 2 MB, so that no body is humongous | 47 | 39 | 28 | 926 |
| All, with tenuring at age 2 | 49 | 46 | 31 | 839 |

The runs raised `MaxNewSize`, where the launcher now sets `G1MaxNewSizePercent`. A heap of 400 MB behaves as before. Marking still never stops above about 190 MB of live data, but a cycle lasts six collections, so it becomes rarer with them.
The largest remaining source of promoted garbage is the map of values, whose pages of 2 KB are copied for each write. They cannot be reused, since other threads read the final map.
