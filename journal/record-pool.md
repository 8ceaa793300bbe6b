# The leader's pool of range records

## Problem

The pool of rules version 3 had three forms of ballot, a plan per batch, a judge, credit for late records and limits on extra work: about 1,500 lines in
`BallotPool`, `BallotPlan`, `SetJudge`, `LateRecordPool`, `PooledSet`, `AggregateBuilder` and `BallotTuning`. Being late selected a costlier form, and the main job collapsed
twice for that reason. Version 4 has one form and bounds a block's work by validity. What remains for a leader is when to build a block, what to
aggregate, whom to serve first, and what a faulty sender may cost.

## Decisions

**One path.** Assess, verify, execute, each once. `RecordPoolLoadTest` counts the work for 40 pages with 20 equal and 5 single records each: prompt, in a backlog,
on decided proposals, and on cold decided pages. All four cost 40 BLS checks, 200 Ed25519 checks and 240 offers. The old rule, that groups beyond a
block's 16 aggregates are recorded singly, fails that test, so such groups wait for the next block.

**When a block is due.** The options were:

| Option | Why not |
| --- | --- |
| Any open ballot, at once | Not built. At 600 nodes ballots arrive over about 150 ms and small blocks follow after 23 ms, so a decision would take about six blocks and aggregates. |
| The pooled weight of an anchor, whatever its choices | Not built. It reaches the rejecting third long before a unanimous yes passes. |
| The exact sum per proposal, with the ledger's own rule (`EngineState.isDecidable`) | Chosen. Above 2,048 distinct pooled ballots the sum is skipped, and a block is due. |

**Late ballots have no credit.** The old credit was reset by each boundary, and a late vote was lost without it. A late record now needs a block after a fixed
wait, and each block takes all that are due. A faulty node can thus cause a block per wait, or one per escalation, for as long as it has withheld ballots. It can do the same with ballots on
open proposals, and the ledger's tokens bound both.

**Copies are not merged on arrival.** The old pool kept one list per signer, so forgeries in a signer's name had to be verified to make space, and a relayed copy had to be replaced by a
direct one. Here each copy counts against its sender, and a group picks one per signer.

## What failed

- **Variants of one ballot.** 128 records of one signer that all add the same ballot were all assessed as useful before any was recorded. A limit of 8 per signer and block
  did not help: the test counted 128 verifications, over 16 blocks. A record that proves redundant now sends its signer's others back to the assessment, and the count is at most 8.
- **A quota on all useless records.** The first version charged each sender for every record that no block took. On paper, 33 faulty members of a group make their honest relay
  spend 12 ms of its 20 ms in 500 ms, after which the whole group waits. The measurement below shows that a hot assessment costs less than the arrival, so only cold reads have a quota now.
- **Two classes, open and late.** A backlog record without a token, or beyond the block's cold load, held up its signer's prompt records, and being older it did so in every block.
  The classes are now the ledger's three buckets. `aBacklogOnColdPagesDelaysNoPromptRecordOfItsSigner` fails with two.
- **Only the ledger's limit on fences.** It allows one every 5 s, and each made a block and ended a window, so a faulty node kept an idle cluster writing (2 of 200 random seeds).
  Fences now have the local budget that rejoin records had.
- **Ballot sets in an epoch of version 4.** One from a peer started a search of the chain, which threw on a body of parts. They are now dropped.

Fifteen single faults were planted in the pool and in `SegmentExecutor`, and the unit tests caught each.

## Cost

`RecordPoolBenchmark`: 600 signers, one record each on a batch of 210, native signatures, thread CPU time, one run on a shared machine.

| ms per block | Arrive | Assess | Forecast | Verify and execute |
| --- | --- | --- | --- | --- |
| Unanimous, one aggregate | 0.90 | 0.66 | 0.45 | 3.17 |
| Independent, 600 singles | 0.84 | 0.55 | 0.28 | 30.06 |

The pool's own steps are about 3 µs per record. Singles cost 50 µs each in the last step, which was not broken down further.

## In the simulator

`bin/simulate latency --rules-version`, seed 1, one run each. The version is part of the ledger ID, so the two columns have different leaders, and differences of this size show nothing.
Version 4 leaves out the execution of streamed blocks (see body-segments.md), which favors it.

| p50, p99 in ms | Version 3 | Version 4 |
| --- | --- | --- |
| 126 nodes, 3,000/s, unanimous | 210, 272 | 228, 280 |
| 126 nodes, 3,000/s, independent | 236, 295 | 244, 308 |
| 126 nodes, 7/s, unanimous | 151, 210 | 157, 208 |
| 600 nodes, 3,000/s, independent | Not run | 363, 452 |

No gain is visible, and version 4 is slightly slower in five of the six pairs. At 7/s a decision takes 1.96 blocks and 906 bytes, against 2.13 and 880. The run of 600 nodes
had not finished after 6 minutes in a heap of 18 GB, and finished in one of 40 GB. Delayed votes were not run.

## Memory of blocks that are not final

`BlockTree` counted decisions by reading their proposals, which for a cold page is a disk read, and did not count tallies. It now adds a block's load, 512 bytes per entry and its rows.
That limit only postpones blocks ahead of the current view, so a run of notarized blocks without a finalization had no bound but the 8 windows: 256 blocks of up to 32 MiB.
Leaders now stop taking inputs at 48 MiB, and voters at 96 MiB. An empty block still leads to the finalization. The limit is per branch:
the first block of each abandoned window is executed beyond it.
