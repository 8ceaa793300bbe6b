# Moving the simulator to rules version 4

## An old history without the old caster

Nodes no longer vote under versions 1 to 3, but the upgrade starts from what such nodes left.

| Option | Remark |
| --- | --- |
| Keep the old caster in the tests | Thousands of lines that only stand in for a release. The earlier stand-in for version 1 had [a fault of its own](simulated-old-journal.md). |
| The recorded chains of the ledger's tests | They have other keys, no journals, and only final blocks |
| **Write the disks directly** | Chosen. `ReleasedHistory` builds blocks with the frozen rules, and journals their votes and ballots. Its last blocks can be only notarized, and some nodes can miss some. |

It models an old process as a node that is down, since the peer protocols differ. It does not cover the conversion of real journal files.

## What the port found

| Finding | Found by | Fix |
| --- | --- | --- |
| A node that had sent one invalid signature could never consent. Peers ignore it until the epoch ends, which needs its consent, and a restart finds the signature again in the log. | 3 of about 100 random upgrades | A consent passes that filter, at two verifications per sender and second. `UpgradeTest.aNodeThatIsIgnoredForAnInvalidSignatureCanStillConsent` |
| A version 1 ledger that had nullified a few windows never upgraded, with all consents. After a stall only an empty block may follow, and version 1 gets none. | Seed 101772, 1 of about 200 random upgrades | The upgrade is exempt from that rule. `UpgradeTest.upgradesAfterManyWindowsWithoutABlock` |
| A node from which a faulty leader withheld its blocks kept asking its two faulty neighbors, entered the next epoch 390 ms late, and lost its window as that epoch's first leader | Seed 300223, 1 of about 5,000 | For 2 s, a peer that let a request for a certified block time out is asked only as a last resort. `ReplayTest.aNodeDoesNotKeepAskingNeighborsThatWithholdBlocks`, where 11 of 20 requests went to them before. Its effect on real nodes was not measured. |
| An offender hid a double vote: it first sent an invalid record with the signature of its second ballot, and the holder dropped the valid record as a copy | Seed 500308, 1 of about 17,000 | The holder compares whole records. `HeldRecordTest.anInvalidRecordWithTheSameSignatureHidesNoOffense` |
| Nodes behind slow links no longer measured their round trips early, because only the old sender reported missed windows | `SlowLinkTest`: 6 of 10 nodes | The caster reports them |
| A mutated epoch number in a message of records stopped its receiver | `MUTATED_MESSAGES` | A check in the holder of records |

The four new tests failed before their fixes. The first guess at the first finding was a fault of the scenario, and restarting the honest nodes hid it in most seeds.

Faulty nodes with over a fifth of the weight can withhold the upgrade by design. In such a run their operators consent after the faults.

## Tests that had assumed an empty chain

Each start now commits a fence and ends a window. Dozens of tests failed for that alone, and some would have passed without their subject:

| Assumption | Now |
| --- | --- |
| The first block carries no finalization, so a filter on that kind lets it pass | The filter drops only later finalizations |
| A node that has resumed is ready | It may be fencing, so "has not resumed" asserts that it does not vote |
| A node that crashes at the start has missed every block. Without that, a planted repeat of the first start was not caught in 500 seeds. | The volume run holds back the first blocks |
| A journal that loses all records makes its node sign twice. Peers now expose it first, and 500 seeds showed no violation. | The planted fault loses only the last record |
| A block's timestamp is the time of its build | It is that of its first input, and the simulator notes the build |

## New invariants

A random run used to ask the policies again before it checked that all ballots are recorded, which could hide a dropped choice. It now first waits for every choice that a running process has accepted.
A planted release of a record that keeps its choices marked as signed is caught that way. The recount also compares each block's number of new ballots, and refuses a record that adds nothing.

## The cost of a late ballot

`LateBallotCostTest` casts 200 ballots in 20 records on 4 nodes. Sums over all nodes, on chains of 900 pages:

| Age of the pages | Records | Signer requests | Signature checks | Bytes sent | Disk writes | Bytes of rows read | Blocks read |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Under 15 s | 20 | 262 | 329 | 207,896 | 434 | 65,216 | 0 |
| 900 s | 20 | 280 | 324 | 204,845 | 438 | 76,928 | 0 |
| 900 s, decided | 20 | 279 | 326 | 205,863 | 437 | 76,866 | 0 |

A cold page costs one read of its rows. A first version of the test compared chains of different lengths, and seemed to show a cost of age: 36, 74 and 123 kB of rows after 0, 600 and 3,000 s.
Most of that follows the size of the state, and a prompt ballot pays it too.
