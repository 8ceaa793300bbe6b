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
