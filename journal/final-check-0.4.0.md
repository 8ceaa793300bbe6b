# The final check of release 0.4.0

A model that wrote none of the product's code ran these checks, on a 32-core VM that other builds and tests shared. Every run is listed, and none was repeated to make it pass.

## What the history check covers

| Promise | Check |
| --- | --- |
| A commit has a certificate of its epoch's weights, and none conflict | `certified_commits` |
| One hash chain holds every commit, provable against later heads | `one_chain` |
| No honest node shows a ledger without a seen commit | `no_stale_reads` |
| A double vote leaves proof, and no honest node is accused | `offenses_proven`, `no_false_accusation` |
| Nothing commits on less than its threshold; an outcome depends only on the timely ballots and one snapshot | `thresholds_met` |
| One outcome per proposal; one choice per honest node | `decided_once`, `chosen_once` |
| Weights change only by decision, at a boundary | `weights_by_decision` |
| An accepted choice is recorded, also after the outcome, a restart, a boundary or a key change | `no_lost_ballots` |
| After the faults, every node recovers and every proposal has an outcome | `recovery` |

It does not cover power loss, withdrawals, scheduled values, streams or the commands. The simulator and the module tests do.

## Gaps in the checker

| Gap | Now |
| --- | --- |
| An expiry was justified by its time alone | It must count exactly the ballots that were valid at the deadline, and they must decide nothing |
| A contradiction matched any changed choice of its node and epoch | It must match the proposal number |
| Ballots that a key change had voided counted as timely | The replay voids them |
| Only a ballot whose loss caused an expiry was missed | Each honest node's ballot on each proposal is recorded, or has one of three reasons |

The last one matters most: with two thirds of the weight enough, a node can lose every ballot of a minute and no outcome changes.
Most proposals of the load have a deadline of 6 hours, so no fault excuses a missing ballot on them. The reasons are a deadline within the documented margin,
a node that did not vote promptly throughout a short lifetime, and a disk that was lost after a manual vote.

The new check did not catch the one lost-vote bug that was known beforehand, [a node that keeps replaying](ballots-during-a-replay.md). That node votes once it has caught up, and is absent until then.

## Runs

### Before the last changes

The load average was 50 to 140, and other work shared every core.

| Check | Commit | Result |
| --- | --- | --- |
| `smoke`, `weight_change`, `heaviest_paused`, with the earlier checker | `b0e9545e` | Passed |
| The other 17 scenarios | `9c26b262` | 16 passed. `random` failed by an error of the checker (1). |
| `every_ballot`, 13 nodes on 4 cores | `7efd98ba` | **Failed**: a wiped node needed over 90 s to vote. One ballot was reported lost by an error of the checker (2). The recorder stopped before the 25 s deadlines of six proposals. |
| `every_ballot`, 13 nodes on all cores | `bf2ceea3` | Passed: 67,719 submissions, 18 epochs, 842,718 recorded ballots. 254 manual votes were lost with a disk; that node's keys were then rotated. |
| `byzantine_leaders`, `byzantine_relays` | `3de3de94` | **Both failed** by an error of the scenario (3), without a violation. Both passed at `fbc3b9ad`, which has its fix. |
| `random` | `3de3de94` | **Failed**: a finalize and a nullify vote of one view never got an entry (5) |
| `every_ballot`, 48 nodes | `c62e0191` | Passed; see [below](#48-nodes) |
| 16 scenarios: all but `smoke`, `fast_sync`, `every_ballot` and the Byzantine ones | `be6636fa` | 15 passed. **`full_disk` failed**: a direct write that the limit cut short stopped the node with `Invalid argument`, which does not name the cause. |
| `bin/upgrade-test --seed 2`, one round from each of `d5b40f0` and `12e01976` | `6f258f72` | Passed |
| `smoke`, `fast_sync`, `random` | `6f258f72` | Passed |
| The 81 reproductions | `6f258f72` | 64 passed. The same 12 fail in their set-up, and **five more** (7). |
| 290 offenses under weight changes, while two or all of seven nodes were killed | `be6636fa` | 288 were matched. Two ballot offenses were reported unproved (6). |
| The fuzzers at three times their length, and the vectors | `a1c4c32f` | **Two tests failed**: a manifest's first byte did not survive decoding, and an error text named the earlier peer protocol. The Wycheproof file was not available. |
| `spec/check` | `a1c4c32f` | All 152 cases passed |
| A fresh clone: `bin/cirrane demo` and `bin/package`; the archive elsewhere, with 8 nodes at 3,000/s under delayed votes | `a1c4c32f` | Passed: 119,815 of 119,815 receipts verified |
| `bin/upgrade-test`, one round from each of `d5b40f0`, `a46afe3`, `2ccc73b2` and `12e01976` | `9c26b262` | Passed |
| 81 reproductions of earlier bugs | `9c26b262` | 66 passed. 12 fail in their set-up, because they [build an earlier format](reproductions-under-rules-4.md) or disk layout. One audit of 530 large epochs exceeded 90 s. Two lacked a program, and passed with it at `3de3de94`. |
| Nine cases on five nodes that try to lose a manual vote or to get its node accused (4) | `2a0d0037` | No loss, changed choice, offense or conflict. The last case had a bug in its script, and passed at `3de3de94`. |

1. It accepted a ballot offense's entry only in the same or the next epoch. An epoch of 0.3 s put a valid entry two epochs later. It now accepts any later one that names a proposal of the offense's epoch, and the same history passes. A second model checked that change.
2. The test's webhook needed 13.2 s for every request that began with that proposal, against a timeout of 10 s. The checker now computes that delay.
3. With leader terms, attackers must object to get a turn, and the scenario counted their windows by polling. The attackers ran without the optimizing compiler, declined as too busy, and their windows ended between two probes. They now have that compiler, and the log supplies the count too.
4. A kill of one or all nodes right after the acknowledgment; a pause over three boundaries; two rotations with a changed policy; a restore or a wipe, and then the opposite vote; a lost journal or vote store, and a rotation.
5. Three of seven nodes were down, and all were killed 4 s after the last of three attempts. [A backlog of honest nullify votes](nullify-backlog-hides-offense.md) could delay such a proof until it expired; that was then fixed.
6. In both cases the epoch in which the entry was due got one for another ballot offense of that node, and the ledger holds one per node, epoch and kind. The checker is stricter than the promise here, and was left so.
7. Two expect a new policy to decide a ballot that awaited the operator, which is now held; one of them was adapted and passed. One cannot move the leader during a term, and an adapted form failed later in its set-up, so a rollback under a slow clock is not tested by it. One could not submit its backlog in time. On the chain of 530 large epochs, `value` exceeded 45 s.

| Simulation seeds | Commit | Failures |
| --- | --- | --- |
| 14,000 from 11000000 | `b0e9545e` | `EVIDENCE_DELAY`: 11002616, 11010662 |
| 3,000 from 11014000 | `2a0d0037` | `IDLE_WRITES`: 11014869, 11015407, 11016582, 11016619. Empty blocks renewed a faulty leader's term. All four pass at `3de3de94`. |
| 13,000 from 11017000 | `3de3de94` | `WORK`: 11018581. `LOST_BALLOT`: 11025790. `LIVENESS`: 11027967. In the last two, a faulty leader reused a draw, and kept the lead for minutes. |
| 7,000 from 11030000 | Shortly before and at `fbc3b9ad` | None |
| 18,000 from 11037000 | `be6636fa` | `LOST_WINDOW`: 11044040 |
| 8,000 from 11055000 | `6f258f72` | None |

Each of these failed seeds passes on a later commit: the four named above, and the other six at `6f258f72`.

### From the manual alone

| Feature | Commit | Result |
| --- | --- | --- |
| A mirror, and a mirror of it | `bf2ceea3` | Every read was right, also after a kill. The second mirror reported itself current while the first was cut off; that was then fixed. |
| A board, for a member with 12 of 15 nodes: one down, one restarting, one wiped | `3de3de94` | Policy changes, instructions, each documented error, the export and notifications behaved as documented. The explorer was not tried. |
| An archive tier in a bucket and in a directory; a hung bucket; a node restored from the bucket | `fbc3b9ad` | As documented |

### 48 nodes

The weights are the heaviest 49 of the reference table of 64, and the lightest is the double signer. The nodes ran without the optimizing compiler.

```sh
bin/faults run --dir DIR --rate 100 --delayed-rate 100 --weights weights-49.csv --java-option=-XX:TieredStopAtLevel=1 every_ballot
```

In about 3 minutes, the three heaviest pause for 20 s; 15% of the weight is killed while 10% is cut off; a key rotates and its node is killed; 10% is wiped; a node is restored from a copy;
20% is cut off in one direction; a wiped node's keys rotate; 45% pauses; and 40% is killed. Weights change about every 15 s.

| Commit | `c62e0191` |
| --- | --- |
| Submissions; epochs; offenses | 37,772; 15; 4 |
| Violations | 0 |
| Recorded ballots: by rule; webhook; manual | 833,610; 820,378; 15,893 |
| Missing: opened within the margin of its deadline | 14,120 |
| Missing: the node was absent before a deadline of 10 or 25 s | 11,453 |
| Missing: a manual vote whose disk was lost afterwards | 139 |
| Missing without a reason | 0 |

### After the last changes

| Check | Commit | Result |
| --- | --- | --- |
| `every_ballot`, 48 nodes on 16 hardware threads that a simulation and other tests shared | `7ab2d9b6` | **Failed**: the first key rotation got no receipt within 90 s, and 6,121 of 58,406 submissions had none when the recorder stopped. No other check was violated, and no ballot was lost. The load average was 250, a node got about 0.13 cores, and 245 declines named a lack of CPU time. That suggests overload, but does not prove it. |

## Acceptance of boards, proved reads and the bug fixes

Another model that wrote none of the code ran these on `ebd0b45e`, on five shared cores at a load average of 50 to 190.

### A board in the browser

Chromium ran against 15 node processes, by the manual alone. One member had 12 of them, one of which was down. 100,000 tariffs were open, over about 900 blocks.

| Step | Result |
| --- | --- |
| One officer creates a key in the browser, and one imports a file, at different nodes | Both keys outlast the browser's process |
| **Awaiting**, by type | Three bylaws by deadline, after 0.2 s |
| The second officer's node is killed before the submission, and restarts | The page says that it does not answer, and keeps the form. The repeat casts 11 ballots, and the bylaw passes. |
| The twelfth node returns | It casts its ballot. Its export verifies against the policy, with both reasons. |
| Different choices; a wrong key; a removed officer; another member's node; a passed deadline | Each gets its own message. The first three were followed by a tally without a ballot of the member. |

| Command, with its JVM's start | Seconds |
| --- | --- |
| `list --open --awaiting --type`: one URL; all 12, one of them down | 0.88, 0.97, 0.87; 0.79, 0.94, 0.78 |
| `ballots list --type`: one URL | 0.94, 0.94, 0.84 |
| The same with all 12: all running; one down | **2.10, 1.43, 1.48; 30.5, 30.9, 30.7**, since it retries that node until `--timeout` |
| `head`, for comparison | 0.98, 0.78, 0.76 |

The only evidence that boards cost the main job nothing is [two pairs of runs](board-instructions.md#cost) on seven nodes, without notifications.

### Bugs found

| Bug | Test, which failed before the fix |
| --- | --- |
| `watch --open` took its first entry index from one node's cursor, so a faulty node made it skip outcomes with exit code 0 | `FaultyNodeTest.watchSkipsNoOutcomeAfterACursorBeyondTheEndOfTheLedger` |
| The explorer offered its form on an expired proposal, and said that a further ballot is recorded | `board.test.js` |

`list --awaiting`, `watch --open` and the pages for awaiting and signing now also run behind faulty nodes. `ballots submit`, `export`, `vote`, `release` and `policy diff` still do not.
One faulty node that claims a greater height can empty `list --awaiting` beside honest ones. The output then names it as the only reporter.

### Planted faults in proved reads

The first four were in one build, so they are attributed by the tests' messages.

| Fault | Result |
| --- | --- |
| The first answer wins a comparison | 20 cases of `ComparedReadsTest` failed |
| A short segment demotes no node | `leavesANodeThatSendsOneBlockPerCall` failed |
| The leaves need not lead to `value_root` | One of nine cases of `anAlteredProofGivesNoWrongAnswer` failed |
| No maximum age | The test of replays failed only on an error's text, since its replay held a proof for another query |
| The same, against the new `onlyTheMaximumAgeRefusesACompleteReplay` | It failed with the replaced value |

### Other runs

| Check | Result |
| --- | --- |
| Seven reproductions, with and without `--control`: an unknown parameter, a password in a URL, a rate limit, a renewed certificate, a damaged startup cache, a vote across a boundary, and a restored node | 13 of 14 exited with 0. The renewed certificate **failed twice in its set-up**: `faketime` was missing, and then the node was not ready within 60 s, under load and with a certificate of 30 s. A third run, on less busy cores, passed. |
| `ValueNodeBenchmark` with `random` keys, at 1, 2 and 4 million | A peak of 670, 710 and 759 MB; a p99 of 18, **41** and 11 ms; at most 4,413 B. That took 21 minutes, and 20 million were not reached. |
| 260 of 300 simulated nodes connected and silent, so that a quorum needs over 32 | A mean latency of 1,217 ms, now a `knownIssue` test |

By their names and journal entries, the bugs that were listed for this release each have a test, except two: the wording of the promises, and a requeue in `SetSigner`, which is deleted. Most test bodies were not read.
`consensus` has 24,645 lines, against a target below 19,004.

### The final code

The code was frozen at `192f6967`. Four later commits change product code: `5987b8f9`, `0d257402` and `2d9be055` the client and the operator's commands, and `9cedfdd0` the detection of a backlog.
Only the fresh clone has the first three, and only the new expected-failure test ran with the fourth.

The 48 nodes had the machine nearly to themselves. The other checks ran side by side, at a load average of 100 to 210 and with almost no idle core, which was more than intended.

| Check | Commit | Result |
| --- | --- | --- |
| `every_ballot`, 48 nodes, with the command above | `192f6967` | Passed: 41,423 submissions, 15 epochs, 4 offenses, 1,822,568 recorded ballots, and none missing without a reason. 143 manual votes were lost with a disk. |
| All 21 scenarios | `192f6967` | 20 passed, and no history has a violation. **`heaviest_paused` failed** (8). |
| 20,000 seeds from 14000000 | `192f6967` | **One failed**: 14012903, with `PROPOSAL_DELAY` (9) |
| The 81 reproductions | `192f6967` | 65 passed. The same 12 fail in their set-up, and **four more** (10). |
| `bin/upgrade-test --rounds 2 --seed 3` from `12e01976` | `192f6967` | Passed. The other 22 orders and `--pruned` were not run. |
| The fuzzers at three times their length | `192f6967` | **One failed**: `StorageFuzzTest.decodesOnlyCanonicalManifests` (11) |
| The vectors | `192f6967` | Hash to G1 and the Merkle proofs passed. The Wycheproof file was not available. |
| `.ci/run`, with `spec/check` | `192f6967` | All Java tests and all 152 cases of the model passed |
| A fresh clone: `bin/cirrane demo` and `bin/package`; the archive elsewhere, with 8 nodes at 3,000/s under delayed votes for 40 s | `b02f8e0f` | Passed: 119,681 of 119,681 receipts verified, and no wrong outcome |
| The list of promises | `192f6967` | Every test that it names exists. **Two statements claimed too much** (12). |

8. No proposal passed in the first 5 s of the pause, and the longest gap between commits was 10.9 s. The load average was 198, the logs have 16 declines for a lack of CPU time, and windows reached their time limit before the pause too.
   One control run, unchanged and without other scenarios beside it, passed. That suggests overload, but does not prove it.
9. A proposal was not open after 2.5 s. A faulty node completed the nullification of a faulty leader's view. The honest successor ignored that node for an earlier invalid signature, and got the certificate 394 ms after two honest nodes with 29% of the weight.
   These nullified its first view just before its block arrived. That view then had neither a notarization nor a third of the weight in valid nullify votes, so the window lasted until its time limit, and none of its blocks was committed.
   `RandomScenarioTest.knownIssueALateNullificationStallsTheSuccessorsWindow` runs the seed.
10. Two expect a new policy to decide a ballot that awaited the operator, and the rollback under a slow clock fails in its set-up, as in (7). On the chain of 530 large epochs, `head` and `value` exited with 3:
    their head was 34 and 36 s old when they checked its age, against a maximum of 30 s. Two of the 65 first lacked `nft` or an npm package, and passed with it. The last 46 starts had `CIRRANE_EAGER_COMPILATION=false`, to save CPU time.
11. It failed so at `a1c4c32f` too. A manifest of version 1 is read on purpose and written as version 3, while the test expects the same first byte. The test is wrong, and was not changed. At its default length it passes.
12. A faulty leader's delay omitted the backlog that it can feign, and a successor's window had no exception for the void window. Both now name them. The cause in (9) is a further exception.

### After the change to backlog detection

Another model that wrote none of the code ran these on `f227d9bc`, which has all four later commits. The 48 nodes started after the full CI run and the seeds had ended.

| Check | Commit | Result |
| --- | --- | --- |
| 20,000 seeds from 15000000 | `f227d9bc` | **One failed**: 15010864, with `LOST_WINDOW` (13) |
| Seed 15010864 | `192f6967` | **Failed** with the same message |
| `every_ballot`, 48 nodes, with the command above | `f227d9bc` | **Failed** with one violation of `no_lost_ballots` (14), and no other: 55,897 submissions, 19 epochs, 4 offenses, 2,418,973 recorded ballots. 221 manual votes were lost with a disk. The longest gap between commits was 17.0 s. |

No other scenario ran on this commit, for lack of time.

13. An honest node lacked the finalization of a renewal view, and proposed in the window after the void one. The faulty twins, which had that finalization, proposed there too. The window was nullified, and the honest node's next block was committed 107 ms after its first proposal.
    `knownIssueASuccessorThatLearnsOfAVoidWindowLateProposesInIt` has the same missing finalization, but tests only a proposal in the void window itself.
14. One proposal expired without the ballots of two nodes that voted throughout. It was submitted during a partition and had its receipt after 10.6 s, but it opened only 946 ms before its deadline.
    The check of expiries measures its margin from the submission. The check of each ballot measures it from the opening, and reported no ballot missing without a reason.
    That suggests an error of the checker, but why the proposal opened late was not established. The checker was not changed, and the run was not repeated.
    One of its member's three nodes could send nothing from 0.5 s before the submission until 8 s later, and the proposal opened about 1.5 s after that ended. The history does not say which node received it.
    It was later [reproduced, as a defect of the product](blocked-receiver.md).

Last, 22 one-core nodes ran `8e12d03f` at 3,000 delayed proposals a second. The first run turned out to have 17 idle nodes of an aborted test beside it, which used about half a core, so a second ran alone.
No proposal failed in either. Bold figures miss their limit.

| Step | p99, ms: first; second run | Other |
| --- | --- | --- |
| No fault | 232; 200 | |
| Weight changes | 253; 259 | |
| The three heaviest pause for 30 s | **2,663; 968** | The waiting proposals needed **11.0; 11.6 s** after it |
| The heaviest then restarts | 244; 257 | Ready after **27.5; 14.5 s** |

Under rules version 3, one such run had 616 ms in the pause and a restart of 19.2 s. [Restarts without an earlier pause](restart-time.md) took 10 s before `6863cd14` changed the compiler's options. Neither difference was traced.

## After the changes to overloads, readiness and the central leader

Another model that wrote none of the code ran these. The code was frozen at `6b4bab34`, and again at `2f9294ee`, which only deletes a remote leader's handover under load.
The 48 nodes raised the load average to about 120 by themselves, with at most a few small tests beside them. The other scenarios and the reproductions ran at 30 to 99, often above the intended 45.

| Check | Commit | Result |
| --- | --- | --- |
| `every_ballot`, 48 nodes, with the command above | `6b4bab34` | Passed: 44,139 submissions, 16 epochs, 1,937,162 recorded ballots, and none missing without a reason. 191 manual votes were lost with a disk. The longest gap between commits was 21.0 s. |
| The same | `2f9294ee` | Passed: 44,415 submissions, 15 epochs, 1,956,168 recorded ballots. 181 manual votes were lost with a disk. The longest gap was 11.0 s. |
| `kill_all`, `leader_kill`, `key_rotation`, `join`, `double_signer`, `blocked_receiver`, `smoke` | `2f9294ee` | Passed. The slowest unanimous proposal of `blocked_receiver` took 5.5 s. |
| The other 14 scenarios | `6b4bab34` | Passed |
| 20,000 seeds from 16000000 | `6b4bab34` | Passed. Their clusters have 4 to 10 nodes, so none reaches the rules for a remote leader or an early block. |
| The fuzzers at three times their length, and the vectors | `6b4bab34` | Passed. The Wycheproof file was not available. |
| The 81 reproductions | `2f9294ee` | 66 passed. The same 12 fail in their set-up, and **three more** (15). |
| `bin/upgrade-test --rounds 2 --seed 4` from `12e01976` | `2f9294ee` | Passed. The other 22 orders and `--pruned` were not run. |
| A fresh clone: `bin/cirrane demo` and `bin/package`; the archive elsewhere, with 8 nodes at 3,000/s under delayed votes for 40 s | `bc0e0a0a`, with the code of `2f9294ee` | Passed: 120,096 of 120,096 receipts verified, and no wrong outcome. `bin/test` was not run in that clone. |
| The list of promises | Shortly before `6b4bab34` | Every test that it names exists. **One statement was refuted** (16). |

15. All three exit with 2, in their set-up. `restart_drops_late_ballots` and `unconfirmed_refusal` expect a new policy to decide a held ballot, and the latter failed in the same way in one run with `--control`.
    Its first two cases passed, and in the third the command exited with 3, which is right for an open proposal. In `slow_clock_hides_rollback`, a node did not catch up during the set-up; that was not traced.
    `slow_clock_conflicting_votes` passed, although it is [listed as broken](reproductions-under-rules-4.md#scripts-whose-set-up-later-changes-broke).
16. An idle cluster was to write nothing. Six of 30 simulated nodes claimed a distance of 0 and yielded their terms, and the honest ones then wrote 1,452 times in the third idle minute.
    Handovers now stop a minute after the last input, and the promise names them. `CentralLeaderTest.falseDistancesMakeNoIdleClusterKeepWriting` has the case.

The changes to tests since `7aeba6f1` were reviewed by reading, apart from the benchmarks:

| Change | Verdict |
| --- | --- |
| The check of expiries | Weaker in one case, on purpose: it excuses up to 7 s of a receiving node's recorded fault, if the proposal opened within the margin. That is the [documented limit](blocked-receiver.md). The check of each ballot is unchanged. |
| The manifest's fuzz test | Stricter: it covers three versions, compares every later byte, and requires the refusal of all other versions |
| `OverloadRecoveryTest` | Stricter without a handover. With one, it is an expected failure. |
| The expected failure of seed 14012903 | Now a passing seed, which proves little, since any change moves its schedule. A scripted case in `LeaderChangeTest` covers the cause. |
| `SubmissionQueueTest`'s limits; `CentralLeaderTest`'s case under load | As exact as before, for the changed behavior |
| The other adapted tests | As strict as before, or with more cases |

22 one-core nodes then ran the code of `2f9294ee` at 3,000 delayed proposals a second, alone on a faster machine than in the earlier runs. No proposal failed. A first attempt was void, because its build was deleted while it ran.

| Step | p99, ms | Other |
| --- | --- | --- |
| No fault | 157 | |
| Weight changes | 185 | |
| The three heaviest pause for 30 s | **894** | The waiting proposals needed **9.1 s** after it |
| The heaviest then restarts | 381 | Ready after **12.5 s** |

### Three missing ballots

The author of `2f9294ee` then began to repeat the remaining checks on that code, beside the full CI run, at a load average near 100. The fuzzers at three times their length, the vectors and `random` passed.
**`fast_sync` failed** with three violations of `no_lost_ballots`, and no other. It had passed on `6b4bab34`, and was not run again. The other 12 scenarios and a sweep of new seeds were stopped or not started, to let the CI finish.

- The node had been wiped, had installed a checkpoint, and had been killed and started again. It rejoined 4 s before the three proposals opened, and had restored its history 19 s after that.
- They opened in two blocks, 114 ms apart, with 10 s to their deadlines. Each passed without that node. Its ballots on the other seven proposals of those blocks are recorded, and it counted as prompt throughout.
- Its log has no line for that second. In the 15 s after its return it missed no other ballot, except on proposals that opened under 0.3 s before their deadline.

The three are exactly those blocks' proposals of the pattern `independent`, whose rule reads `id_hash`; the other seven are `unanimous`. The node's ballots on that pattern 153 ms earlier and 81 ms later are recorded, and it logged no failure of a rule.
So single positions of a page lack a choice, which suggests the policy or the scan of undecided positions, and not a lost record. That is a guess: nothing was traced. The only product change since the passing run cannot affect a ledger of seven nodes.
