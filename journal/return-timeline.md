# What a returning node does in each second

## Problem

A one-core node that returns from a pause of 30 s under `delayed` at 3,000/s must have voted within 6 s. That needs a replay at six times the chain's pace. **It is still missed.**

## On 600 machines

One run of `7aeba6f1`, from the stage logs of the three heaviest nodes. Times are in seconds from the resume.

| Phase | Node 0 | Node 1 | Node 2 |
| --- | --- | --- | --- |
| Nearly all connections have closed, since peers allow 30 s of silence; the first new one opens | 0.5 | 0.4 | 0.7 |
| The first commit | 0.6 | 0.9 | 1.0 |
| Proposals per second in the replay of the pause | About 9,000 | About 13,500 | About 7,500 |
| The replay reaches the blocks after the resume | 11 | 7 | 13 |
| The lag is first under 1 s | 19 | 12 | 23 |

The last phase is slower per block, because those blocks hold the decisions that waited, at up to four per new proposal. The nodes vote during the replay, so these decisions begin about 1 s after the resume.

## One node among emulated peers

`bin/replay-benchmark --pause-s 30 --backlog 100000` on `7aeba6f1`, with async-profiler, on an AMD EPYC whose other cores were all busy. The shares are of the first 8 s. The node's first record left after 0.6 s.

| Share of the core | Work |
| --- | --- |
| 23% | Decoding and counting records |
| 19% | Opening and deciding proposals, and the map of values |
| 14% | Commits, indexes, and the threads that write them |
| 10% | Compilers. The replay takes branches that the node has never taken. |
| 8% | Old messages in the sockets, mostly certificates in the first second; the heads of the segments |
| 8% | Sockets and 599 TLS handshakes, which took until second 18 |
| 7% | The policy and its webhook |
| 6% | The collector |

The profile shows no check of a member's or a record's signature in a replayed block, no receipt, and no wait for a segment: the core is 90 to 99% busy throughout.

## The replay ended too early

The node left its replay 7 s behind, and went on at 8,000 proposals a second instead of 12,000. It measured its lag against the finalizations in its old sockets, and the peer that sends new ones reconnected only after 16 s.
The emulation has one such peer. The three real nodes above did not show this.

| Option | Verdict |
| --- | --- |
| Stay in the replay while the replies are full | Not built. It is a second notion of lag, and readiness, relaying and leading would still use the first. |
| **Ask the sender of each full segment for its highest certificates** | Chosen. It is one small message per 1.5 MB, and every component then sees the true lag. |

Three alternating runs each, with and without this change and the three of the next section together. The machine's speed varied by a factor of two within a run.

| | Before | After |
| --- | --- | --- |
| Replays per return | 2, 2, 2 | 1, 1, 1 |
| Seconds until the lag is under 2 s | 13, 19, 17 | 12, 13, 13 |
| Seconds until a timely ballot on a new block | 14.1, over 20, 18.7 | 11.9, 14.0, over 20 |

In the last run the lag then stayed near 1 s, at the limit of what counts as timely.

## Cheaper execution

`ChainBenchmark` on 600 voters. A proposal brings 150 words of records, of which 85% hold one or two ballots. The builds ran at the same time on different busy cores, so the last column, a ratio within each run, is the steadier one.

| Build, each on top of the one before | `--replay`: us per proposal | Execution, over decoding and commits |
| --- | --- | --- |
| Before | 46.7, 60.2, 63.2 | 2.83, 3.07, 3.19 |
| A record's tally words are read in a loop of their own, so that the cache misses overlap | 46.9, 47.3, 56.1 | 2.84, 2.66, 2.88 |
| Due and open pages are listed from `SummaryIndex`; a block's records share their arrays | 44.7, 56.9, 62.5 | 2.58, 2.69, 2.86 |

As a follower, the loop and the listing together took 61.1 and 59.0 us against 67.1 and 67.8. The listing replaces about four scans of RocksDB per block, which were 4% of the profile. The shared arrays lower the allocation from 18.4 to 15.8 KB per proposal.
The count of recorded ballots in the diagnostics now comes from the executor, so it leaves out repeated and expired ones. Counting them again was 0.7% of the replay.

| What gained nothing | Result |
| --- | --- |
| Weight sums for open columns only | 52.5 against 50.8 us, in one pair of runs |
| Adding up to two ballots of a word without a branch | 62.7 and 62.3 against 61.1 and 59.0 us |
| A page's bounds copied into its editor, and twice the slots for recent pages | Inputs over the rest: 0.59 to 0.61 against 0.58 to 0.60 |
| Forced inlining of the counting loop | Inputs over decisions: 0.99 and 1.00 against 1.02 and 1.00 |

## The changes after 0.4.0, end to end

We compared `5c34c2db` with `2da7333d`, which has [cheaper counting](execution-cost.md#one-object-per-word-of-a-page) and [less copying by the collector](collector.md).
Each pair of runs of `bin/replay-benchmark --backlog 100000` ran at the same time, and the builds changed cores between pairs. The machine's load average was up to 60.

| Figure | Before | After |
| --- | --- | --- |
| Timely vote after a pause of 30 s, in s | 8.2, 7.6, 6.6 | 7.1, 7.0, 7.0 |
| The heaviest node at 6,000 proposals per second, CPU ms/s | 644, 616, 629 | 624, 607, 643 |
| The collector's part of that | 53, 45, 47 | 42, 36, 39 |
| First ballot after a kill, in s from the start | 9.5, 10.1, 11.4, 12.8, 13.4, 10.0 | 14.2, 9.7, 19.4, 10.1, 10.9, 10.4 |

Only the collector's gain is outside the spread. The last three restarts used `03e246ba`. Neither the 6 s after a pause nor the 10 s after a start is met.

The fixes between the release `4dd1bb6c` and `5c34c2db` did not slow a follower at 3,000 per second: 411, 388 and 408 ms/s before, and 419, 383 and 383 after.
The emulation does not make the detector hold records, which cost 11 ms/s on 600 machines.

## Redesigns that were not built

These verdicts come from the profiles and from arithmetic, and none from a prototype.

| Option | Verdict |
| --- | --- |
| Vote on fetched blocks before executing them | The only one that could come near 6 s: fetching and the policy are about a fifth of the replay. But rules read the ledger, and so does a webhook by default, so most members' policies could not answer. The node also could not tell which proposals wait, and would need a second path for choices without pages. |
| Trust a certified tally | A header commits to a tally only when its row is written, about 10 s after the decisions that need it. Peers would have to serve entries and rows, for at most the 23% above. |
| Count a block's records page by page | It would save the remaining cache misses, about 5% of the replay. A contradiction's entry depends on the order of the records, so it needs a second counting path. |
| Copy only the changed rows of a tally | Copies were 1% of a follower's time while the three heaviest returned |
| Repeat a request at once when its connection closes | At most 0.5 s of the 600 machines' timeline |

Even an instant replay would barely meet the target. A webhook of this pattern answers 30% of the proposals 1 to 5 s after the request.

## Restarts

Four nodes restarted at the same moment, each on one busy core, from copies of their data. Each replayed about 11 MB from idle peers. The options rotated over the cores. The figures are means in seconds.

| Options on `7aeba6f1`, four runs each | API listens | Caught up |
| --- | --- | --- |
| The launcher's | 3.7 | 7.1 |
| Without touching the heap | 4.3 | 7.8 |
| The same, with C1 at the JVM's usual time | 4.4 | 7.9 |
| The same, with C2 at its usual time too | 4.6 | 8.1 |

So [the later compilation](restart-time.md#the-order-and-the-number-of-compilations) does not slow a restart. Touching the heap took 0.1 to 1.4 s, probably by whether the host still backed those pages. The first row took such pages before the others could, so it does not show a gain.
In a second series of eight runs each, a build shortly before `5c189831`, with its heap of 400 MB, had caught up after 8.2 s, against 7.2 s for `7aeba6f1`. The machine's load average rose to 85, and we did not separate the causes.

A start reads the opening block of every open page that has no index rows, and the blocks of all hot pages, which took 0.7 s with a new backlog of 100,000. A pause leaves more of both for a while. That could explain a slower restart after a pause, but **we did not reproduce one**.
