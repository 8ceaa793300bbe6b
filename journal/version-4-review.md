# A review of the state machine of rules version 4

## Problem

The formats of version 4 freeze when it becomes the default. A model that wrote none of the code read the engine, the pages, the checkpoint import and the
receipt verifier, and wrote a test for each suspicion. Each test below failed before its fix.

## An offender could make every later double vote a repeat

An entry was a repeat if the voter had one for the *lowest* number on which two records differ. After one offense on number n, an offender could add two choices on n to all later
records. No such pair could be entered again in any epoch, and execution refused the second record as `NOTHING_NEW` until n's deadline.

| Option | Result |
| --- | --- |
| Any conflicting number without an entry is new | One pair with 100 such numbers could be entered in 100 epochs |
| A row for every conflicting number | Up to 131,072 rows for one entry |
| **The highest number** | Chosen. A record that can count has no number above its anchor's, so an entry hides only proposals that were opened before its number. |

The evidence of a pair still names the lowest number, so no encoding changed. That of a contradiction now names the highest.

## The work of a turn missed three costs

In version 3 a leader could leave ballots out. Here the turns follow from the state, so a block that exceeds the longest timeout of 5 s would stop the chain for good.

| Cost | Before | Now |
| --- | --- | --- |
| A change on a random key takes up to 95 us at 20 million keys ([value-map.md](value-map.md)), and was charged like an expiry | By arithmetic, 16,384 changes or 1.6 s from the main queue, and 3.9 s from all four sources with their last outcomes | 3 per change: 0.5 s and 1.8 s. A full page still passes in one block. |
| A governance proposal rebuilds the snapshot twice. At 600 nodes, 512 weight changes took 2.4 s in a leader and a follower together, in a cold JVM. | 17 each, so 1,200 per block from the two queues | The work grows with the nodes and members, so the two queues pass at most about 100 per block at 600 nodes |
| A page that got one ballot is hot, but its proposals have left the cache after 45 s, and one small proposal can need its whole block | 24 of 24 pages with 1 MiB each in one block; the bound allowed about 900 | An old page's first passed proposal pays for all its bytes: 16 MiB per block from the main queue |

A weight of 4 per change was not taken: a page of 4,096 proposals would then need two blocks.

## The index by ID filled at four pages per commit

After an upgrade or a checkpoint, a lookup by ID reads every open page that has no index rows yet. Manual proposals often have a page each, so 10,000 of them needed 2,500 commits, which an idle
cluster does not make. The bound now counts positions, and such a backlog takes 11 commits.

## Suspicions that were wrong

| Suspicion | Why not |
| --- | --- |
| Caches or layers differ under blocks that are not final | `RandomChainTest` now replays each chain above up to 11 such blocks, with restarts and tiny caches, and gets the same hashes |
| A `charter_change` to version 4 breaks the conversion, since its boundary can hold outcomes | It converts; `UpgradeToVersion4Test` has the case |
| A ballot is lost when the page of its record's anchor leaves the state | The record is void, but `PendingRecords` releases its choices, which are signed again |
| A refused input leaves a trace in the leader's block | By reading: it only loads tallies and budgets, which no row depends on |

## Not changed

A record whose highest conflicting number has an entry still hides the lower ones. That takes an offense on a newer proposal, which is then in the ledger.
