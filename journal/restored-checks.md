# Checks that had been loosened

Found by an independent model-run review of the history of the tests.

| Test | Had become | Restored |
| --- | --- | --- |
| `BadLeaderTest.escalatedInputsThatTheLeaderNeverGotDoNotEndItsWindow` | 100 rounds | 600 rounds |
| `SubmissionQueueTest`, a stall of ten seconds | 32 steps before the stall | 120 steps |
| `DisseminationTest` | Whole blocks only | Also the default configuration |

The old forms pass, so the product needed no change. They cost only test time.

`DeadlineRefusalTest` once required an unchanged leader, and that form is not restored. A trace showed two voluntary handovers during
the test, from view 3 to view 65, at `2ccc73b2` too. The old form passed there only because the schedule drew the same leader again.
Leaders hand over by design, and the present form still fails if a window is nullified against its leader.

## Checks that had been loosened after a failure

| Check | Verdict on the old form | Now |
| --- | --- | --- |
| `LeaderChangeTest`, a gap of 55 ms that became 80 | It needed [the early start](leader-handoff.md#the-early-start-is-removed), by which a leader could void its successor's window. | Also `aNewLeaderWaitsForNothingButItsWindow`: a first block comes within 55 ms, or at once when its leader enters the window. |
| `StreamingTest`, 48 forwarded parts | It allowed parts for 12 views, and a node now takes those of a whole window. | The old workload is back. Only the window's 32 views are forwarded, each in at most two messages. |
| `BallotAdmissionTest`, faulty nodes that send only ballots | Their rejoins end windows by design. | The filter drops only their submissions and escalations. |
| `SubmissionQueueTest`, a refusal beyond 8 proposals | The limit now follows the drain rate. | `aDelayedMemberIsRefusedExactlyAtItsLimit` checks the documented limit to one proposal. |
| `SimulatedPolicy`, choices only on final batches | The old form broke the contract of `Replica.castBallots`, which the replica does not check. | Unchanged. Each real caller takes its batch from a commit or a stored decision. `PolicyEngineTest.proposalAwaitsOnlyOnceItsBlockIsFinal` and `WebhookTest.sendsFinalProposalsInSeveralRequestsAtOnce` check that. |
| `ByzantineScenarios`, which went on after 30 s | An ignored attacker may never become ready. | Each attacker must be ready, or ignored by an honest node for a message of this attack. |
| `chosen_once` | It excused nothing, against the promise. | The excuse covers only proposals that were open at the loss. |
| `no_lost_ballots` | It required a ballot in the deciding epoch, however short. | A lifetime of 5 s is checked again whatever its boundaries. After a short deciding epoch, a ballot of any epoch suffices. |
| `LOST_BALLOT` | | It excuses only a `yes`, which [showed a bug](late-dissent-not-escalated.md). |
| A planted fault for `LOST_WINDOW` | Deleted with the early start | `extendingAnUnnotarizedBlockOfThePreviousLeaderIsCaught` |

With the stricter checks, `byzantine_leaders` and `byzantine_relays` passed on real processes at `--rate 50`, and `wipe` and `rollback`
with `--delayed-rate 20` added, one run each. The last two had no second choice, so only unit tests show the narrower excuse of `chosen_once`.
No run had an inactive attacker.

## Mutation testing of the ledger

`TallyTable` and `TallyCache` are mutated again. They had 32 surviving mutants, one of which read the rows of rules version 1 in the
later format. `BallotInputs` had 17 new ones, one of which added a row of version 3 to the hashed state of version 2. None showed a bug.
New tests kill 44, and five have reasons.

The full run took 65 minutes of CPU time, so it stays out of `.ci/run`. It was not repeated with the new tests: 43 kills were seen in a
run of these three classes, and one with the mutant applied to the source.

## Later changes, checked independently

A model-run review by another author compared each with the form that it replaced.

| Test | Verdict | Action |
| --- | --- | --- |
| `LateBallotTest`, filters that also drop escalated sets | As strict. They keep the set-up, in which a set misses its batch, and the assertions. | None |
| `LateBallotTest`, a `yes` in place of a `no` behind a broken link | Weaker. The new test of a `no` healed the link, and accepted any recorded choice. | `dissentOnAnIdleLedgerIsRecordedWhileALinkStaysBroken` |
| `EpochRequestTest`, the shared bucket under version 2 only | As strict. The two tests of version 3 also check the burst, its sharing and the daily refill. | None |
| `InboundLimitsTest.dropsFramesOnlyWhileBacklogsExceedTheTotal` | Weaker. Its frames had become large ones, so nothing checked the exact limit for frames that wait for time credit. | It runs with both sizes, and exhausts the credit again. |
| `InboundLimitsTest`, the deleted expected failure for a costly frame | Its bug was fixed only for the decoding of large frames. | A waiting peer now [pays the whole cost](many-flooding-peers.md) against other peers. A costly frame can still take over half of the thread from timers. |
| `PeerTransportTest`, large frames | The guest's limit only moved to another class, and the test of decoding is new. | None |
| `ClientTest`, a head before the backward list | As strict. Without it, the altered answer would reach the client's new forward request and not the backward one. The count of requests is still exact. | None |
| `ClientTest`, a repeated set-up after `deadline_passed` | The same assertions. `DeadlineRefusalTest` checks that refusal. | None |
| `bin/upgrade-test`, the text of the old release's refusal | Weaker. The index version now refuses first, so nothing checked that an old node refuses to start again after an unknown rules version. | The last node must exit with 2 and "install a newer release" before its upgrade. |
