# Fault testing on real processes

## Problem

The simulator leaves out the transport, RocksDB, the API and the client, and its invariants look inside the
nodes. The promises are about what clients see. They need a check that knows only requests, replies and times.

## Design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to check freshness | The ledger is a growing sequence, so each reply bounds its size from below and from above. One sort and a search per reply decide it. | A general linearizability search is exponential, and the order is known from the final ledger. |
| How to read | Plain HTTP to one node | The Java client refuses an old head and asks another node, which hides the very fault. |
| When to read | Half periodic, half at the moment of a receipt | Periodic reads alone rarely fall in the milliseconds in which a node lags. |
| How to partition | Each node's JVM has a hosts file that maps `localhost` to its own loopback address, so a proxy knows the dialer | Packet filters and network namespaces need privileges. One proxy per target cannot tell who dialed. |
| How to fill a disk | `prlimit --fsize` on the running process | A small file system needs privileges. The error is `EFBIG` instead of `ENOSPC`, and files below the limit still grow. |
| How to hold 2,000 proposals open | Choose nonces whose independent votes hinge on one paused node | A manual policy would leave the tallies empty. Here the new weights alone decided 227 of 2,500, so a wrong snapshot shows. |
| The Byzantine node | A program with one node's keys and the real transport | Twin processes fight over one connection per peer, and offend at unknown times, so no proof can be demanded or timed. |

To show that the whole chain can fail, a copy of the jar was patched to skip the read barrier. `pauses` then reported
339 stale reads.

## Faults found in the system

Each was fixed in the system. The first five have a regression test in `EvidenceTest` or `AdmissionTest`.

| Seen as | Cause | Fix |
| --- | --- | --- |
| A split double finalize was never proved | A receiver was two windows behind for 0.2 s, after a skipped leader, and dropped its half as too far ahead. | Keep 16 early votes per sender until their window is near. |
| A double notarize near an epoch's end was never proved | A closed epoch kept late votes but no longer passed any on. The existing test sent both halves to one node. | The claim exchange outlives its epoch by 30 s, with the new epoch's leaders as hubs. |
| Finalize and nullify were never proved, twice in one run | The block committed only through a later window. The finalize agreed with the chain, and the nullify contradicted no finalization, so neither was passed on. | A nullify dissents from any committed block that it covers. |
| Conflicting sheets sent during a partition were never proved | Sheets were passed on only if their batch was final. | Pass on the others too, after those. |
| Clients were told `deadline_passed` for proposals that later had outcomes | After a failover, the deadline was checked before the duplicate. A proposal stays open, and can pass, for a while after its deadline. | A late retry of an open proposal is a duplicate. |
| A flipped bit in `ledger-id` was reported as a wrong genesis file | | The message names both causes. |
| Found by reading: replayed sheets could fill an honest signer's slots at the leader | Forwarded and own sheets shared one limit. | Forwarded sheets get half of it. |

All four evidence faults have one shape: a rule that saves traffic decides that a half is not worth passing on. The
simulator missed them because its random runs check that no honest node is accused, and not that every offense is
proved.

## Wrong guesses in the test

The first version gave every proposal a deadline of six hours and demanded a receipt for each. Two kinds of proposal
rightly stay open: those that hinge on the silent double signer, and those that need a node that lost its journal after
they opened (516 after three wipes). The demand stayed. Contested proposals now expire after 10 s, which is what exposed
the `deadline_passed` fault, and a run that lost a journal ends with one more epoch, which opens the rest again.

## After the fixes

`random` had failed with seeds 1, 2 and 3, each time on an unproved offense, and with seed 1 also on proposals that
rightly stayed open. Each seed passed after its fix, as did seeds 4 to 7 (one at 1,000 proposals/s, one on 16 nodes).
A seed does not fix the timing, so the simulator's regression tests are the proof of each fix.

A run of 390 s on 599 nodes and 76 machines (commit `c0ff55c`), with two power cuts of all machines, found no violation
in 77,805 submissions, 11 epochs and 18 offenses.

## Sheets that never met

A later run with seed 23 left one `CONFLICTING_BALLOTS` offense of `random` out of the ledger. Its history was not kept,
and two repeats on the same code passed, so which of the causes below it hit is not known. In a repeat, that offense
fell between a rollback and a one-way partition. Reading the code gave these ways to lose a sheet.

| Cause | Test in `SplitOffenseTest` |
| --- | --- |
| A holder sent a sheet to one leader, from 3 s to 5 s after its arrival, and then dropped it | A partition of 6 s; paused holders |
| After the epoch's end it sent the sheet once | A partition of 2 s |
| A sheet was compared with the chain only while its batch was in the ledger state | A sheet after its batch, or its epoch, has closed |
| A leader forgot a sheet when it built a block, which could then be abandoned | An isolated leader |
| A relay passed a sheet on and kept no copy | None |
| The 30 s for votes and closed epochs ran on while no quorum existed | A partition of 90 s |

Eight of those ten cases fail on the old code. The root was that the leader's pool also served as the memory for
evidence, although the two need opposite lifetimes. `SheetClaims` now holds each sheet until a final block covers it.

| Where halves meet | Result |
| --- | --- |
| The current leaders, with a longer retention | Rejected: two holders that send at different times reach different leaders. |
| Leaders broadcast them, as they do with votes | Rejected: an epoch's end leaves a few batches of honest sheets unrecorded, each with 600 sheets. |
| The heaviest nodes with over a third of the weight | Rejected: certain, but 201 nodes if 600 weights are equal. |
| The leaders of the epoch's first 12 windows | Chosen. They hold sheets unverified, so honest leftovers cost no signature check. |

The first version also sent them to the current leaders, and scanned every held sheet twice a second. At 600 nodes under
peak load that took 9% of the leader's profile. A sweep now skips a batch unless it has a new, due or expired sheet.

Halves stay in memory. Syncing each one would put a disk write on every received vote, and a crash before the sync would
still lose it. If all holders restart before the halves meet, and the epoch ends before the double signer repeats the
offense, the checker reports it; the demand was not relaxed for this case.

## A fault of the test: dead connections

A rehearsal on three machines left a `DOUBLE_PROPOSE` unproved. It was sent 9 s after a power cut of all machines, and
its epoch ended 1.2 s later. The double signer does not listen, so no node dials it, and it sent nothing between offenses.
After a later cut, all 428 connections of two double signers stayed half-open for about 30 s, so those halves had most
likely reached nobody. It now sends an empty message to each peer every second. Every offense must still be proved.

## Twenty minutes on separate machines

A first pass of 21 minutes, on the node code of `5bd71d8` and with the faults that docs/internals/fault-testing.md lists, found
no violation in 256,667 submissions, 31 epochs and 128 offenses. Its history took 467 MB, and under a minute to check.

## Expiries that could hide lost ballots

The 10 s deadline and the closing epoch each let a lost ballot pass unnoticed. A bound on the expired share was
rejected, because the right share depends on the faults: 0.1% to 3% in four runs. `no_lost_ballots` instead names a node
that demonstrably voted throughout, and the tallies of pending proposals are checked before the closing epoch.

## Webhook ballots, and two faults of the client

The load had only rules, which repeat their choices, so `chosen_once` could not see a webhook that is asked twice. `--delayed-rate`
adds the delayed pattern, and on half of those keys the webhook inverts one answer in ten. In a `random` run with ten lost journals
the chain then held 59 second choices, all of nodes that had lost one. Runs with kills and boundaries alone held none.

The simulator has no client, and passed while real processes failed for two reasons in the client's new retry budget:

| Fault | Seen as | Fix |
| --- | --- | --- |
| A retry that succeeded cost as much as a refused one, and a first `unavailable` drew on the failover budget | After an outage, 3,190 pending proposals drained at 6 a second on an idle cluster. `random`, `rollback` and `kill_all` failed `recovery` | A successful retry pays for two more |
| The client gave up with `overloaded` although a crashed node had accepted the proposal | 171 of 1,223 such refusals had an outcome in the ledger, on 7 nodes with a kill of all | It keeps waiting, or reports an unknown result. The same run then had none |

The second was found only because the checker accepts that refusal on a condition: a final one must have no outcome.

## Two checks that had been relaxed

| Check | Was the first form wrong? | Now |
| --- | --- | --- |
| `no_lost_ballots` counted the margin from the epoch's start | Yes: a boundary voids all ballots. But the change left an expiry within 5 s of a boundary unchecked | Such an expiry needs the ballot in any epoch, if an earlier one lasted for the margin |
| `WORK` let unused signature checks carry over for about a second | Not for today's code: the first form passed 3,500 seeds and the scripted tests | The first form |

`byzantine_leaders` once proved no double vote, because on a loaded machine the attackers were still starting while the other
nodes skipped their three windows. An attack now begins when its processes are ready, or after 30 s.

## Packed batches against the released ledger

One seeded generator built 24 chains of 400 blocks with the jar of `a46afe3` and with packed batches: 4 to 73 nodes, sparse and dense
sets, conflicts, abandoned forks, restarts, and in half of them memory limits of a few KB. All block hashes and all answers of the
block builder were equal, and so were the decoders' verdicts on 96,000 mutated bodies.

## The main job under faults, on 18 machines

| Run | Result | Cause |
| --- | --- | --- |
| `bacfa02` | 66 final refusals that the ledger contradicted, and 3,112 proposals without a receipt | Two faults of the client's new retry budget, both fixed |
| `04b6a80b` | Seven rolled-back nodes served nothing at the end | The script had restored their old data without a sync, and the power cut of all machines emptied the files. The nodes exited and named `ledger-id` |
| The same, with that sync | No violation | |

In the last two runs `bench` counted 170 and 154 wrong outcomes. It assumes the genesis thresholds, and `record` had raised one from 75% to
78%. In the last run all 154 were of that type and epoch, and a recount at 78% left none.

## Earlier results

**Rules version 4.** At commit `83db99c1`, with the default seed and rate, the 18 scenarios other than `smoke` and `weight_change` gave no wrong answer in
814,752 submissions, and 16 passed. They ran up to four at a time on a shared, overloaded 32-core VM, most without the optimizing compiler.
`fast_sync` exceeded its 90 s for the backfill, and `heaviest_paused` its first 5 s. Both passed in one further run with more idle cores;
[the journal](reproductions-under-rules-4.md#failures-under-load) has both results.

**Rules version 2.** At commit `04b6a80b`, 125 nodes and a double signer ran on 18 machines in three regions, with `record` for 250 s beside a `bench` of 3,000
proposals/s under independent and then delayed votes. `check` found no violation in 58,671 submissions, 545,511 entries and 13 epochs, and
compared 14.7 million ballots across epochs. The faults were two pauses, two partitions, a restart, a wipe, a rollback, a power cut of one
machine and one of all. `bench` got no receipt within 40 s for 2% of its independent proposals, and for 58% of the delayed ones, during which
all machines lost power.

[The journal](component-measurements.md#fault-runs-under-rules-version-1) has the runs under rules version 1.
