# The history search took the replica's time

**Problem.** At `12e01976`, 600 nodes collapsed under delayed votes without a fault, while the `history-search` thread took 266 to 398 ms of each node's second.
On 22 one-core nodes, four weight changes tripled the p99, and a node that restarted at the peak was not ready within 60 s.

**Workload.** One-core nodes at 3,000 delayed proposals/s pass through four weight changes, a pause of 23% of the weight for 30 s, and a restart of the heaviest node.

## Profile

async-profiler on 16 nodes, in ms of CPU time per second:

| Node and phase | Search | Replica | Policy | What the search did |
| --- | --- | --- | --- | --- |
| A follower, during the weight changes | 204 to 486 | 153 to 194 | About 30 | 75% in `addIndexedBlocks`, for carried batches |
| A follower, after the pause | 467 to 689 | 96 to 173 | About 20 | 77% in `addIndexedBlocks`, for late records |
| The restarted node, while it catches up | 309 to 406 | 176 to 347 | Up to 94 | 78% in `addIndexedBlocks` |

Delayed votes spread a batch over dozens of blocks, and each block holds ballots on dozens of batches. The search decoded a whole block, with the hashes of its
proposals and entries, once for each of those batches. The store's cache of decoded blocks is 2 MiB, and holds too few of them.

**A wrong guess** was that `StoredQuestions.restorePositions` kept the restarted node from being ready. The whole restoration had 83 samples, against 1,191 of the search and 894 of the replica.

## Options

One run each on 16 nodes, on a machine with other load and with the profiler attached, so only large differences count.

| Option | p99 under weight changes, ms | Restart, s | The search's highest CPU time on a follower, ms/s |
| --- | --- | --- | --- |
| `12e01976` | 1,288 | 34.5 | 689 |
| A cache of each block's ballots, and a pause of 4 times each search, up to 2 s | 928 | 29.8 | 162 |
| **That cache, and nice 19 without a pause** | 483 | 15.5 | 268 |

The pause failed because one search of a cold node lasts seconds, during which it shares the core equally with the replica: the restarted node's search still took up to 343 ms/s.
It also left a backlog that took half a minute to clear. At nice 19 the search is absent from the seven busiest threads of a node that catches up.

The cache alone cut a follower's search from 204 to 486 ms/s to 67 to 138 during the weight changes, in the run in which it had the idle time to keep up.
Half of what remains is two index seeks per decision, for a late record that precedes it. That work fits into idle time, and was left.

The restoration of stored questions and `EarlierBallotChecker` now pause for three times each step. That bounds them, and its gain was not measured.

## Result

22 one-core nodes on an idle machine with 32 AMD EPYC cores, three alternating runs of each commit, with the median and range:

| | `12e01976` | `266400cf` |
| --- | --- | --- |
| p99 without a fault, ms | 187 (185 to 188) | 178 (173 to 179) |
| p99 under weight changes, ms | 471 (366 to 478) | 278 (247 to 280) |
| Cores of the median node then | 0.89 (0.89 to 0.90) | 0.72 (0.70 to 0.72) |
| p99 in the pause, of the proposals that need no paused node, ms | 1,606 (1,224 to 1,807) | 768 (694 to 871) |
| Proposals that failed in the pause, of 165,000 | 888 (740 to 1,907) | 883 (498 to 1,311) |
| Restart until ready, s | 39.6 (39.5 to 42.7) | 18.8 (17.7 to 23.1) |
| p99 during the restart, ms | 298 (285 to 379) | 366 (220 to 481) |

No proposal failed in another step. 600 nodes were not run. The failures in the pause have [another cause](failover-burst-refused.md).

**Tests.** `HistorySearchCostTest` counts the block reads. `NodeHostTest` checks the priority, and `JournalBatchesTest.restoringPositionsTakesAQuarterOfTheTime` the pause.

**Cost.** Up to 16 MiB of heap. On a saturated core the search gets about 1% of the time. Its queue is on disk, so no block's search is lost, but the entry of a changed choice then waits for
the first node that has idle time. Restoring a large backlog of questions takes four times as long.
