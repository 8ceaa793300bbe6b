# The burst when missing weight returns

## Problem

The three heaviest of 600 nodes pause for 30 s under delayed votes, and 38,000 proposals wait for them. The others must keep a p99 under 750 ms, and every node 768 MB.
At `7aeba6f1` the p99 was 5,820 ms, and resident memory 864 MB on the median node and 1,325 on the worst. The pause itself was normal. All of the loss came in the 15 s after it.

`bin/replay-benchmark --rank 3 --client-rate 360 --pause-heaviest-s 30 --backlog 100000` shows that on one machine. It has one real node, so it does not show a failover.

## Causes

| Cause | Evidence |
| --- | --- |
| **The heap was full on every node.** Marking began at 80% of 320 MB, which is all that the young generation leaves. G1 then shrank eden to 20 MB, and promoted every block in flight. | 7 to 10 collections a second. Light nodes of the cluster spent up to 160 ms a second in them, and heavy ones 250. |
| A growing heap touches its new pages inside a pause | 1 to 3.5 ms per MB; a quarter of the collector's samples |
| A bundle was copied five times, in a buffer that doubled. Arrays of megabytes go to the old generation. | 785 MB allocated for 80 MB of bundles in 10 s |
| A client moved all waiting proposals from a node that lagged, oldest first. That took the new proposals' budget, and the next node had prepared none of them. | Two idle nodes went to 250 ms a second of receipts, and lagged by 2 to 3 s |
| A standby's report led to a second receipt after about 100 ms, although a backlog is sent slowly on purpose | By reading |
| While weight is missing, a decision needs the latest answers, so ordinary proposals passed the 6 s after which a receipt queues behind the backlog | Their raw p99 in the pause was 6.2 to 6.5 s |
| The busiest node needs about 100 MiB of prepared receipts, and had a limit of 96. It evicted the proposals that were decided next. | By arithmetic, from 190 KB of records per block. Its allocation tripled 1 s after the resume. |

Two guesses were wrong. The generators were not behind: they used 1.0 to 1.6 of 8 cores. And the startup cache does not owe its 84 resident MB to `AlwaysPreTouch`.

## Changes

| Commit | Change |
| --- | --- |
| `21a2fc2b` | Bundles have about 256 KiB, and are written once. A receipt is deferred after 8 s. Its proposal leaves only a node that is down, and its standby is asked after 3 s. The pong that releases the next part of a backlog waits for the verification. |
| `28268e15` | The heap starts at 400 MB with 112 young, marks from 58%, and ends a cycle in four collections. Spare tallies are limited to 11 MB: 4 of 30 had been in use. |
| `fa432d58` | Prepared receipts may take 144 MiB. A backlog whose two nodes lag is not hedged to a third. |

The replay, over the 15 s after the return. Latency runs from the deciding block's timestamp, for the proposals that do not need the heaviest. Every row is one run on a machine that others loaded, so only
allocation and large differences count. The two rows with a profiler had it for 10 s, and the first counted all receipts that were not deferred.

| 360 proposals/s at the node | p99, ms | Allocated, MiB/s | Collector, ms/s | Peak resident MiB |
| --- | --- | --- | --- | --- |
| Before, with a profiler | 4,134 | 199 | 131 | 1,029 |
| Before | 1,931 | 197 | 110 | 991 |
| `21a2fc2b` | 640 | 122 | 95 | 865 |
| That, with 384 MB, 64 young, marking from 55%, and mixed collections only of regions under 65% | 1,919 | 122 | 77 | 915 |
| `28268e15` | 967 | 122 | 72 | 838 |
| That, with a profiler | 2,032 | 126 | 80 | 960 |

| 20 proposals/s, at `21a2fc2b` | p99, ms | Collector in the pause; after it, ms/s | Peak resident MiB |
| --- | --- | --- | --- |
| 320 MB, 64 young, marking from 80% | 750 | 30; 64 | 768 |
| 400 MB, 64 young, from 58%, four mixed collections | 761 | 22; 47 | 755 |
| 416 MB, 112 young, from 55%, four mixed collections | 410 | 15; 27 | 735 |

A larger young generation had [failed before](collector.md#under-rules-version-4), with an adaptive threshold in a heap that had to grow for it. It is now a share of the heap with a maximum, so that a heap of 72 MB still works.

On 600 nodes, one run each, and the second with many other changes but without `fa432d58`:

| | Before | After |
| --- | --- | --- |
| p50; p90; p99 of the proposals that the others can decide, ms | 460; 1,521; 5,820 | 447; 1,137; 1,862 |
| Collector's pauses on the median node over the step, ms/s | 45 | 34 |
| Peak resident MB: median; worst | 864; 1,325 | 874; 1,311 |

**Both limits are still missed.** `fa432d58` was not measured before this entry.

## What is left

- About 320 MB are outside the heap: the startup cache 84, proposals 48, other `malloc` 75 to 95, compiled code 34 and libraries 35. So 400 MB is the largest heap within the limit.
- A light node's old generation grows from 240 to 370 MB in the burst, with copies of tallies and pages of the map. Its heap reached 524 MB, in pauses of 60 to 190 ms. Starting at 528 MB should remove
  those, and would take every node past the limit all the time. Copying only a tally's changed rows would help both, and was not built.
- The busiest member's two remaining nodes have no idle time before the burst starts.

| Option | Verdict |
| --- | --- |
| Deferred bundles on a thread of low priority | Not built. A stream has one bundle in flight, so its new receipts would wait for that thread. |
| Deferred bundles within the background budget | Not built. Its minimum of a tenth of a core is about what they need. |
| Keep 40 s of records in the client's table | Not built. It would exceed the table's limit. |

## A wiped node after long deadlines

Three one-core nodes took 10,000 unanimous proposals a second with deadlines of an hour and values of 8 bytes. The run ended at 4.3 million proposals, 40% of an hour of the peak, for lack of disk space.
The nodes peaked at 770 to 815 MB; the one with the highest peak had grown its heap to 442 MB. 148 MB were live at about 1.6 million.

A wiped fourth node then **got no checkpoint** from any of them, and started to replay the chain. A server pauses for three times the duration of a response, and 1,500 header paths took most of a second. So probably did the map's first chunk.
The next request then missed its timeout of 4 s, which discarded the import. Consecutive paths now share their reads, and the offering peer is asked twice.
Limiting the server's pause was rejected, since any peer could then take most of its thread.

In a new run of 3.7 million proposals, the wiped node fetched its checkpoint of 143 MB in 51 s under 3,000 proposals a second, and was ready 92 s after its start with a peak of 745 MB.
The others peaked at 800 to 844 MB, so **the limit is missed here too**, as it was before these changes. At 10,000 a second 22,026 proposals got no receipt; the cause was not examined.
Under load the map of values is exported at only about 4,500 keys a second.
