# An independent check of client histories for 0.4.0

**Problem.** The durable logs, the history search, vote resends and the API's acknowledgments all changed, and the release adds promises. A model that wrote none of
that code listed the promises, recorded real nodes under faults, and compared the record with them. Its checker is model-written, in Python, and is not in this repository.

## Method

Nine node processes of rules version 3, with weights from 1 to 2,400, shared six cores with the load. About 30 threads sent requests to single nodes over HTTP, the event stream and
the proposal stream, and recorded each reply with its times. A weight or threshold change was proposed every 1.5 to 6 s. Ballots came from rules, a slow webhook and operators.
The checker replays the final ledger with its own hashes, Merkle proofs, Ed25519 checks and tallies. Only the product's `audit` checks BLS signatures.

The faults were SIGKILL of up to 26% of the weight or of all nodes, SIGTERM, pauses with and without a remaining quorum, partitions, a kill inside a partition, a wiped or rolled-back
data directory, a deleted journal, and `backup` with `restore`. In one fault, nodes acknowledge submissions without a quorum and are killed twice before it returns. A seed fixes the faults, but not the load or the timing.

| Seed | Commit | Added load | Faults | Boundaries | Requests | Entries |
| --- | --- | --- | --- | --- | --- | --- |
| 7101 | `6fa55c42` | None, and no check of the new promises | 10 | 31 | 12,132 | 10,242 |
| 7102 | `6fa55c42` | None | 11 | 19 | 16,519 | 13,616 |
| 7103 | `6fa55c42` | `bench --votes delayed` at 150/s, with a backlog of 5,000 | 7 | 14 | 13,205 | 30,393 |
| 7104 | `6fa55c42` | Batches of 400 | 8 | 31 | 13,058 | 43,452 |
| 7108 | `6fa55c42` | As 7103 | 7 | 16 | 14,615 | 30,819 |
| 7201 | `075d5e73` | Batches of 400 | 9 | 22 | 13,446 | 24,950 |
| 7202 | `075d5e73` | As 7103 | 5 | 11 | 8,642 | 20,634 |

Each seed ran once. In the six runs that sampled the host, the cores were 3 to 9% idle and the load average peaked at 62 to 106, so no latency here is a measurement.

## Results

The cells give violations of checks.

| Promise | `6fa55c42` | `075d5e73` |
| --- | --- | --- |
| Every head is on one chain, with a quorum of its epoch's weights | 0 of 13,015 | 0 of 3,540 |
| A receipt is in the final ledger, and its ballots give its tally | 0 of 10,467 | 0 of 2,855 |
| An outcome follows the thresholds, the deadline and the key's version | 0 of 126,459 | 0 of 44,818 |
| Weights change only by decisions, at a boundary; no honest node is accused | 0 in 111 boundaries | 0 in 33 |
| A read reflects every commit that was seen before it | 0 of 13,087 | 0 of 3,408 |
| `deadline_passed` is final | 0 of 3,400 | 0 of 1,077 |
| A proposal that was submitted once and got `202` has an outcome, if its node kept its disk | 0 of 14,591 | 0 of 6,075 |
| Of these, acknowledged without a quorum by a node that was then killed | 0 of 1,127 | 0 of 543 |
| A withdrawal that got `202` takes effect, likewise | 0 of 931 | 0 of 387 |
| After exit code 0 of `ballots vote`, the next tally of that epoch holds the vote | 0 of 210 | 0 of 36 |
| The final record holds that vote, or a `recorded_choice`, if the node kept its disk | 0 of 446 | 0 of 109 |
| The same, if the node lost its disk or its journal | **8 of 166** | 0 of 60 |
| `not_awaiting` is not the answer for an open proposal that is left to the operator | **4 of 851** | 0 of 183 |
| A node that is cut off, or has no quorum, is not ready | 0 of 288 | 0 of 136 |
| A ready node holds every commit that was seen 4.5 s earlier | 0 of 3,138 | 0 of 1,192 |
| A webhook's answer is recorded before a distant deadline (a known issue) | 344 of 43,179 | 407 of 16,293 |

After each fault all nodes were ready again unaided, at most 18.6 s after its end. Every audit, backup and restore succeeded. `bench` saw no wrong outcome in 54,224 proposals.
Of those, 345 were refused with `deadline_passed` and 2 with `overloaded`; it attributes all but 3 of the failures to outages. At `075d5e73`, 21 received proposals had no outcome after their node's disk was wiped or rolled back, which the manual allows.

**Control.** Release `12e01976` lost 94 of 94 proposals and 3 of 3 withdrawals that were acknowledged without a quorum (seed 7107). The readiness and vote checks had no such control.

## Failures

| Failure | State |
| --- | --- |
| A node loses its disk, rejoins, and is down at a boundary. Its recorded vote then stops counting, and the opposite vote is accepted. Five nodes reproduce it without load. `12e01976` loses the vote too, but did not promise otherwise. | [Open](wiped-node-forgets-recorded-vote.md). Nothing fixed it before `075d5e73`, whose runs did not hit it. |
| After a wipe or a rollback, a repeated vote gets `not_awaiting` together with its `recorded_choice`. By reading, the command then exits with 1. | The vote is not lost. `1bb67d69` prints the cause. |
| Unrecorded webhook answers. All but 6 were at a node with a fault within 15 s or a lost disk. | [Known](unrecorded-webhook-answers.md), and not traced here |
| `bin/upgrade-test` failed from `12e01976`, because it required a later rules version | Fixed by `7b9131c9` |
| In seed 7108, 14 requests got `503` because a replica thread was silent for 5 s: 3 across a pause, and 11 at nodes that were catching up. | The cores were 1% idle during the 11, so the host may explain them. Not traced. |
| In seed 7103, some decisions came 60 s after the deciding answer. | Not traced. It equals the interval at which a node asks again after `later`. |
| One SIGTERM logged a `RejectedExecutionException` with its stack. | The node stopped within 10 s. |

**Upgrade from `12e01976`.** At `6fa55c42`, a copy of the test without the vote on a rules version passed one round. Its first attempt lacked the JavaScript verifier's libraries, and an outer timeout of 200 s ended its second round.
At `075d5e73`, `bin/upgrade-test` itself passed one round of its 24, with seed 7203 and 48 decisions.

## Faults of the checker

- The first control (seed 7106) acknowledged only one proposal without a quorum, because the load threads waited for paused nodes. Since 7107 the fault submits to the running nodes itself.
- In 7103 the checker copied the ledger while `bench` had one proposal pending, so the nine final roots equalled each other but not the copy. It also expected outcomes for the manual backlog, and
  readiness after the webhook of `bench` had ended. It now waits for `bench`, exempts that backlog, and reads readiness while the webhook runs. The author of the checker made these changes, and nobody else checked them.

## Not covered

Power loss, and so `fsync` itself, since SIGKILL keeps the page cache. Torn writes, full disks, wrong clocks, Byzantine nodes, submitted evidence, the separate signer, retention, membership changes, and more than nine nodes.
