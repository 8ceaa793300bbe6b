# The cost of executing a block under delayed votes

## Problem

On 600 nodes, counting records took 22% of a follower's replica thread, deciding 21% and commits 16%. The collector took 75 ms of each second. In the [replay benchmark](replay-benchmark.md), copies of tallies were 28% of all allocation.
They survive until their block is final, so the collector copied them again. A returning node can replay only as fast as it executes.

## Method

`ChainBenchmark` with a node's JVM options, on a chain of 600 voters, 3,000 proposals and 2,200 records a second, and 100,000 open proposals. The figures are microseconds of CPU time per proposal, in three alternating runs on a shared
2.1 GHz Xeon. With every hardware thread of the machine busy, all of them were up to twice as high. No change alters a hash: the old and the new code also gave the same chains for 36 further seeds of `RandomChainTest`, with three sizes of cache.

| Build, each on top of the one before | Inputs | Commit | The thread in all | Collector | Bytes allocated |
| --- | --- | --- | --- | --- | --- |
| Before | 12.0, 14.6, 12.9 | 4.1, 5.1, 4.5 | 29.3, 36.3, 31.7 | 5.9, 7.1, 6.7 | 28,100 |
| A pool of tally arrays; weights two columns at a time; a passed decision keeps its proposal | 10.5, 13.7, 11.1 | 3.9, 5.1, 4.1 | 28.0, 36.8, 29.6 | 3.1, 3.7, 3.3 | 16,000 |
| One pass finds a record's pages | 9.8, 10.8, 9.8 | 4.0, 4.5, 4.0 | 28.0, 30.9, 28.0 | 3.0, 2.9, 3.2 | 15,800 |
| Separate limits for cold pages and their tallies | 9.6, 10.2, 9.5 | 3.6, 3.7, 3.5 | 27.3, 28.7, 26.9 | 2.9, 3.0, 2.5 | 15,400 |

Decoding stayed at about 4 us and decisions at about 10. The three changes of the second row were not measured apart. Neither were two that this benchmark does not reach: a body is encoded into one buffer of its exact size, and a
state keeps one reader of its pages, where each record that a leader assessed had searched for all of them again.

## Versions of a tally

| Option | Verdict |
| --- | --- |
| One array, with a log per block from which older states subtract | Not built. A block changes a tenth to a fifth of a page's cells, so by arithmetic the logs are a fifth to a third of the copies. Forks and hostile aggregates need a second path. |
| **Copy, into the array of a version that a commit has replaced** | Chosen. The copy remains, at 6% of the time, and the allocation goes. |

An array is reused only if the committed block itself copied the tally, since no valid state can then share an earlier version. Reusing whenever two versions differ would be wrong: a fork across a boundary can leave a descendant with the
older object. An abandoned block that still runs reads the replacement.

The first pool held 16 MiB and was cleared when full. On 600 nodes a block replaces about 105 tallies of 85 KB, whose lengths drift, and the pool's misses were 19% of all allocation. It now holds 32 MiB and evicts the least recently
used length. A replayed final block modifies its parent's tallies and copies none. Neither change was measured on 600 nodes.

## Pairs instead of ranges

A record was a list of pages, each with a range of its words. It is now a flat list of pairs of a page and a word, and a direct-mapped table finds the page.

| Inputs, us per proposal, two alternating runs | Ranges | Pairs | Pairs, with the page's fields copied into its editor |
| --- | --- | --- | --- |
| 2,200 records a second, on a busy machine | 17.3, 16.3 | 18.2, 17.1 | |
| 9,800 records a second | 16.3, 19.6 | 15.1, 14.8 | 14.4, 14.4 |

The machine's speed changed during the first run of the last row: relative to the time of the decisions, which is the same work, ranges cost 1.61 and 1.65, and pairs 1.27 and 1.28. Pairs lose 3% where a record has three words per page.
600 real nodes sign 5,300 to 7,200 records a second, so we took them. The third column needed a second copy of the counting rule for 3%, and was dropped.

## One object per word of a page

Counting took about 35 ns per word: 11 to find its page, 5 for the cache miss, 12 to add its ballots and 7 for the sums. The 12 were mostly loads and checks of the page's editor, layout, marks and tally.
A pair now names a `PageWord`, which holds those values for one word. The old and the new build ran at the same time on one core, so that both saw the same machine; their ratio then repeats within 1 to 2%.

| `ChainBenchmark --replay`, us per proposal, four pairs of runs | Before | After |
| --- | --- | --- |
| `PageWord` | 29.8, 30.7, 31.0, 30.4 | 28.8, 28.8, 30.1, 29.1 |
| Not kept: a word's items are padded to seven and decoded by a table, without a branch | 27.7, 30.0, 27.4, 28.7 | 27.3, 29.5, 27.0, 28.3 |

The second attempt lowered decoding itself by only 0.15 of 4.3 us. Our guess that mispredicted branches dominate it was wrong.

## The table of recent words at twice the peak

At 6,000 proposals a second, a follower's profile showed as much time for finding a record's pages as for counting its ballots. The direct-mapped table covered 16,384 numbers, which is 5 s of the peak.
From 3,300 a second on, the ballots of one record span more than that, so its words evicted each other. No benchmark had run above the peak.

| `ChainBenchmark` at 6,000 a second, us per proposal; builds side by side on each of six cores | Inputs | The thread in all |
| --- | --- | --- |
| Before | 12.4 to 12.6 | 29.0 to 29.9 |
| Four times the slots | 10.1 to 10.4 | 26.9 to 27.1 |
| One slot per word, and the loads summed in a second loop | 9.7 to 9.9 | 26.3 to 26.7 |
| **That, in a table that grows with its misses** (three cores, beside 29.5 to 29.7) | 9.4 to 9.6 | 26.5 to 26.7 |

A fixed table of 16 KB failed the test that bounds a small block's allocation. A replay at 3,000 a second gains 2 to 4%: 26.9 to 27.7 against 27.9 to 28.3 us.
The table of `BallotTracker` covered 5.4 s of this rate, and was enlarged too. That was not measured.

## Cold pages

A cold page was charged for its tally whether or not that was loaded. So 32 MiB held the tallies of decided pages, which only a late node touches, and evicted open pages with their terms. Indexing such a page, or any lookup by ID, then read its whole block again:
4 to 5% of a follower's replica thread on 600 nodes, while the manual backlog aged. A decided page now drops its tally when it turns cold.

## What gained nothing

| Attempt | Result |
| --- | --- |
| Reading a sparse word's bytes as one long | 7.4 and 7.2 us of decoding, against 7.0 and 7.2 |
| The JVM's default limits on inlining | 41 against 48 us in one pair of runs. [The compiler's time](cold-start.md) rules them out. |
| Staying in a replay while fetched segments wait | A node still left it 2.6 s early. Its next segments wait in its sockets, and so do the certificates that would show its lag. |
| Entering a replay from a lag of 12 views and 2 s | In the last run below, the node never lagged that far, so the run showed nothing. It was not kept. |

## A node with little CPU time

The node was stopped for a part of every 20 ms, for 30 s under `delayed`. Each row is one run, and the last column is the range of the means per second.

| Nominal time stopped | CPU time that it got, ms/s | Blocks that it voted on | From a block's time to its commit, ms |
| --- | --- | --- | --- |
| 58% | 375, all that it needed | All | 194 to 227 |
| 70% | 373 | 66% | 244 to 789 |
| 72% | 355 | 49% | 213 to 965 |
| 70%, on a busier machine | 338 | 10% | 286 to 1,576 |

Such a node reads its messages in order, so it still verifies and signs blocks whose certificates wait in its sockets. That is about a sixth of its time.

## Catching up

The replay benchmark stopped a follower for 30 s, at 600 voters and 3,000 proposals a second. The figures are seconds from its return to its first timely vote, in three alternating runs on a quiet AMD EPYC, without the startup cache.
The later build has every change of the same period, except the second pool and final blocks without copies.

| Votes | Before | After |
| --- | --- | --- |
| `delayed` | Over 16, 9.9, 11.0 | 10.1, 12.4, 15.6 |
| `independent` | 8.9, 7.0, 6.8 | 7.1, 9.6; the benchmark itself failed in the third run |

The collector's time fell from about 65 to 27 ms/s, but the node caught up no sooner. Five times the peak rate means 7.5 s, which `delayed` misses. With the two remaining changes, one run under `delayed` on the shared Xeon took 8.4 s, against 8.9 to 10.9 s before them.
In one restart after 10 s, also without the startup cache, the node cast its first ballot after 17 s and no timely vote within 25 s. Its core was saturated, and the optimizing compiler got 86 ms/s.

## What stands in the way

The profile is flat. Counting takes about 60 ns per word, of which the copy is a fifth; by the size of the records, there are about 140 words per proposal. SHA-256 is 8% of the whole, the map of values 13%, and decoding records 8%. The budget of 8 us for counting is missed by a little at 2,200 records a second,
and by half at 9,800. Only fewer records change that much. A block with two proposals costs about 0.8 ms, a tenth of what its certificates and messages cost.

## A regression: proposals decoded once per read

Reading a batch's proposals without its other inputs skipped the parts that the block had already decoded. With a block cache of 60 KB, each lookup of a proposal decoded its whole batch again: `WebhookTest` took 810 s, and one case failed. `Block.readProposals` now uses the decoded parts while they are in memory, and the test takes 28 s.
