# Recording apart from deciding

## Problem

In version 3 a block records a ballot only if it can also execute what that ballot decides. Atomic proposals therefore expired despite timely votes, and a
boundary had to record every ballot again. Version 4 records first. That needs an order for the decisions, and outcomes that do not depend on it.

## One queue or four

The first design had one queue, into which a boundary puts all open pages. With 100,000 proposals that await manual votes, new proposals would wait behind 400 cold pages
after each boundary, about 12 blocks by the bound on work. And the boundary itself would write a row per open page.

So there are four sources of turns, each with its own bound: governance, the main queue, deadlines, and a sweep with a cursor. Unused work is not passed on, which keeps each bound a constant.

| Case | Rule |
| --- | --- |
| A second boundary during a sweep | Restarting would starve the last pages if boundaries come faster than a sweep. It finishes, and then runs once more. |
| A turn runs out of work | It keeps no cursor in the page, since a later ballot can decide a position that it has passed. The next turn scans the open positions again. |
| A record or a governance turn brings a page up to date | The sweep would skip it, so it enters the main queue. |

## The snapshot of a late turn

A proposal counts under the snapshot in force at the earlier of its turn and its deadline. One page can hold deadlines on both sides of a boundary, so a page has no single epoch. It
keeps its ballots by voter number, those of removed voters too, and is weighed under an earlier snapshot on demand. The state lists the starts of the epochs back to the earliest open deadline, which is usually one.

Dropping a removed voter's row once nothing overdue needs it was tried on paper. A node that had reloaded the page would then encode other bytes than one that had not.

## Key changes

Clearing only the open proposals leaves a stolen key's ballot in a decided column, and the node's own late ballot then looks like an offense. Marking such cells fixes that, but hides a changed choice on an open proposal. So a key
change moves the ballots of all unexpired columns to a retired row. They count for nothing, and a new ballot that differs is entered without blame. Each change is a row by epoch, because a page that is used late must apply each one with its own time.

## Fences in the state

Blame for two records depends on whether a fence lies between their anchors, however old they are.

| Option | Why not |
| --- | --- |
| Only the latest fence | Any later start excuses everything before it |
| The last 1,024 | An offender flushes them in minutes |
| A Merkle log per voter, with a proof in the evidence | The offender invalidates each proof with a further fence |
| **One row per fence, and one fence in 5 s** | Chosen. A faulty node can add 6 million rows a year, in plain sight. |

## How the rules are tested

`RandomChainTest` compares the engine with a plain model of one map per proposal, through restarts, abandoned blocks and tiny caches. At first it ran only below the bounds on work, and passed at once.
Mutation testing then showed that deleting the repeat of a sweep, the queue flags or the follower's checks failed no test. It now also runs with bounds of one or two turns per block, and requires that
a proposal which could be decided has a turn pending. `TurnOrderTest` and `BlockValidityTest` cover the interleavings and limits that it still missed.

Of 134 mutants of the scheduler, its cursors and the resolution of records, about 20 survive. By reading, they change speed or the work that is charged, and so the hashes, but no outcome. A recorded chain
must pin those once the format is final.
