# From a start to the first ballot

A node that restarted under `delayed` at 3,000/s was ready after 16 to 23 s. The requirement is 10 s.

## Where the time went

One node on one core of a busy machine starts from a copy of its data directory, and replays a fixed backlog from three idle peers. The core is never idle, so the
time is the sum of the threads. Single runs; equal ones differed by about 1 s.

| Change, each on top of the previous | API listens, s | Rejoined, s | Main | Replica | C1 | C2 | Comb trial |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `b0e9545e` | 8.6 | 20.4 | 4.0 | 5.3 | 4.8 | 1.6 | 2.1 |
| Hot tallies decode only records; the trial waits for the catch-up; SHA-256 waits for C2 | 6.6 | 16.0 | 2.6 | 4.7 | 3.9 | 2.1 | 0 |
| No eager compilation | 4.8 | 13.8 | 2.6 | 6.1 | 2.3 | 1.1 | 0 |
| C1 does not inline the SHA-256 round | 4.6 | 12.0 | 2.5 | 4.8 | 2.2 | 0.9 | 0 |

- The hot tallies were rebuilt from blocks that were read twice, with a hash of every entry and every proposal. The blocks that a node serves to a returning peer had the same cost.
- Only C2 uses the SHA instructions. The method that calls them waited behind 2,000 eager requests, and C1 inlined the software version into its callers.
- Eager compilation cannot be postponed: the JVM queues 3,000 requests before `main` can add a directive. The launcher therefore leaves it out if the node has history.

## What failed

| Option | Result |
| --- | --- |
| The JVM's replay thread under `SCHED_IDLE` | C1 fell from 2.7 to 1.3 s when another process set it at once, and only to 2.0 s from `main` |
| Ignoring the cache's profiles | 16.5 s against 13.8 |
| Less inlining in C1; higher thresholds | 12.8 and 12.0 s against 12.0 |
| C1 alone | 12.1 s against 13.8, but the node would stay slow |

## One budget for background work

After its catch-up a node evaluated its policy on 100,000 old proposals, for 3 s of CPU time at the replica's priority. Late pages and the backfill each took another quarter of the core, however busy it was.
These three now share `BackgroundBudget`: what the process leaves of 80% of its cores, and at least a tenth of one. An open page within 60 s of its opening or its deadline is exempt, since a proposal may be waiting for this node.

Queries and the scrubber stay outside it, at a nice value of 4. A query can be a late receipt, and a scrub is one step of a segment every five minutes.

## On 22 one-core nodes

With the changes above and the faster execution of the same day, the heaviest node was stopped and started under `delayed` at 3,000/s, on an otherwise idle machine with 32 cores.
It was ready after 10.6, 10.8 and 9.6 s, and no proposal failed.

| Phase | Seconds |
| --- | --- |
| `devnet start` on the node's core, then the node's start until its API listens | 5.1 to 5.5 |
| The replay | 3.8 to 3.9 |
| The end of the fence's window, which consensus votes need and ballots do not | 0.3 to 1.2 |

The node used 2.1 s in its main thread, 2.7 s in the replica and 2.7 s in the compilers. Without code in the startup cache, which JDK 25 cannot store, the goal of 4 s is out of reach.
A fence that is submitted during the replay would hide the last phase. It was not built: the policy's scan would then compete with the replay, and a node that is far behind would escalate a stale fence every second.

## The order and the number of compilations

A profile of a restart under `delayed` is flat, except for the compilers. In its first 40 s one node compiled over 8,000 methods with C1 and about 240 with C2, and its replica thread spent 7.5 s in C1's code and 0.5 s in C2's.
Two minutes after a start, C2's queue held 2,270 methods. The compilation log suggests two causes.

- A method with a profile in the startup cache is compiled at its first notification: by C1 after 128 calls, and by C2 after 2,048 more. The thresholds that we raised earlier do not apply to it.
- Such a method runs in tier 2, and C2 takes every method of tier 3 first. `PageTally.getWeight` and `TreeUpdate.findLeaf`, among the hottest, waited behind them, many of which are lambdas.

| Option | Flags |
| --- | --- |
| Later C1 | `Tier0InvokeNotifyFreqLog=10` |
| Later C2 | `Tier2InvokeNotifyFreqLog=14`, `Tier2BackedgeNotifyFreqLog=17` |
| No tier 3 while C2 has a queue | `Tier3DelayOn=5`, `Tier3DelayOff=2` |

Eight light nodes of 22 restarted at the same moment, each with other options, which rotated over the nodes. The load was `delayed` at 3,000/s with its backlog, on a quiet AMD EPYC with a core per node. Times are in seconds from `devnet start`.

| Options | API listens, median | Ready: mean and range of 8 | After 20 s of downtime |
| --- | --- | --- | --- |
| None | 5.6 | 10.1; 9.0 to 10.7 | 17.1, 14.9, 15.9 |
| No tier 3 | 5.3 | 9.6; 8.4 to 11.1 | 14.0, 15.5, 15.9 |
| Later C1 | 5.3 | 9.9; 8.6 to 11.0 | 14.9, 18.5, 16.8 |
| No tier 3, later C1 | 5.3 | 9.8; 8.5 to 11.6 | 20.1, 17.4, 15.3 |
| All three | 5.0 | 9.1; 8.3 to 9.8 | 13.1, 14.0, 12.9 |
| No tier 3, and C2 at nice 6 until the node is ready | 5.3 | 10.2; 8.6 to 11.5 | 15.5, 15.6, 16.8 |
| All three, and C2 at nice 6 | 4.9 | 9.1; 8.3 to 10.8 | 13.4, 14.9, 13.7 |
| All three, with later compilation of loops and of methods without a profile | 4.9 | 8.9; 7.5 to 10.0 | 11.4, 16.0, 15.4 |

All three looked best, but have a price afterwards. The comb verifier has no profile in the cache, so it cannot reach C2 until the queue is empty. In one pair of restarts on six nodes it was in use after 37 s without the options, and
not after 85 s with them, when signatures took 14% of the core against 3%.

The launcher therefore gives a node with history only **later C1 and later C2**. That pair was measured only on a busy machine, in six simultaneous restarts of two nodes of six, which exchanged their options each time.

| | API listens | Ready |
| --- | --- | --- |
| None | 6.3, 6.7, 8.6, 7.9, 8.7, 7.0 | 13.0, 12.2, 22.5, 15.8, 21.0, 20.8 |
| Later C1 and C2 | 5.0, 6.7, 6.4, 6.1, 6.4, 6.8 | 9.8, 12.9, 12.7, 13.4, 15.5, 25.4 |

After the last restart, the comb verifier was in use after 51 s with the options and 53 s without. Nothing here was run on 600 nodes. New nodes keep their options.

| Also tried | Result |
| --- | --- |
| C2 at nice 6, and no tier 3, for a rebuild of the index | 33, 39 and 45 s of CPU time, against 44, 48 and 57. Only a long replay repays C2, and a process cannot raise the priority again. |
| The parity of the block log in a loop over bytes | 57 against 63 ms for 40 MB in C1's code, and 150 against 5 to 28 ms with both compilers |

A warm node that replays after a pause has no large cost either. In the replay benchmark on a busy machine, the replica had 51% of the core, the policy 12%, the compilers 11%, the collector 8% and storage 7%.
Five sixths of the replica's time were the execution and the commit of blocks.

## Loading the state of 600 voters

A killed follower of the replay benchmark, with 100,000 open proposals, spent 3.9 s in its main thread. By its profile, restoring the hot tallies was a quarter of that, the terms of young pages an eighth, and executing the
blocks that the index lacked a third. This code runs before the optimizing compiler has, so calls cost more than cache misses.

| Change | Before it |
| --- | --- |
| A record's words and the hot pages are merged as two ascending lists | A tree iterator, two map lookups and two binary searches per record and page |
| The terms of a page come from its block's proposals alone | The block's records were decoded too |
| The stored blocks are executed as final ones | Each copied about 60 tallies |

Together they lowered the main thread from 3.89, 3.96 and 3.82 s to 3.13, 3.41 and 3.45 s, in alternating starts from copies of one directory. They were not timed apart.

## A fence during the replay

Among 599 emulated peers a killed node listens after 3.5 to 5 s and catches up 2 to 3 s later. A quorum has answered its query 1 s after that, because each turn of a replay lasts 150 ms and starts only three dials.
We built both remedies: a lagging node signs its first fence at once, and a late turn starts up to 12 dials to the 128 heaviest peers. The figures are seconds from the API's start, in runs side by side.

| | First ballot | Rejoined |
| --- | --- | --- |
| As it is | 4.3, 8.5, 4.7 | 6.0, 4.3, 6.4 |
| Both changes | 4.9, 4.0, 3.6 | 5.8, 5.2, 5.0 |
| As it is, after 15 s of downtime | 7.4 | 7.0 |
| Both changes, after 15 s | 5.5 | 7.2 |

**Neither was kept.** The gain is within the spread, and they change the recovery and the pace of a whole cluster's handshakes. After its fence the node has no idle time for over 8 s:
the policy's backlog takes a fifth to a third of the core, the comb verifier's trial an eighth, and C1 another eighth.

| Also tried, and not kept | Result |
| --- | --- |
| The start waits for C2 to compile the four hottest loops | 4.60, 4.44 and 4.68 s until the policy is loaded, against 4.62, 4.64 and 4.86. Each later deoptimization would block the replica behind a thread at nice 10. |
| A fiftieth of the compile thresholds for the field arithmetic | The trial took 2.1 s of CPU time in place of 2.7, in one pair of runs on an idle core |
