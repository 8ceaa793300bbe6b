# Rules version 5

## Problem

Four bugs had no fix under version 4, because each fix changes which blocks are valid: [both of the quotas](quotas-across-changes.md), [one member's backlog](long-schedules-delay-blocks.md),
and [a double vote that a fence excused](fence-excuses-double-vote.md). Two more were first thought to need new rules: [a voided manual vote](voided-manual-vote.md) does not, and [a signer's lost journal](ballot-signer.md#what-remains) stays open.

## Decision

Version 5 changes execution, and adds one optional field to a block's evidence. Headers, records, entries and proofs keep their bytes, so the JavaScript verifier changed in three lines.
Two of them had compared a version with 4 for equality, as had the engine's `isSupported`.

One engine runs both versions, and a release now adds blocks under either. So the upgrade is an ordinary `charter_change`, and the boundary converts nothing: the new rows start empty.
That boundary is a block of version 4, which a node of 0.4.0 commits before it exits.

## Evidence

| Claim | Check |
| --- | --- |
| Version 4 is unchanged | `RandomChainTest.aBacklogUnderRulesVersion4HasTheReleasedHash` has the last hash of 700 random blocks, as release 0.4.0 computed it |
| The rolling upgrade works | `bin/upgrade-test` with 0.4.0, which nobody had run before. Three nodes and a mirror are upgraded under load, the members pass version 5, and the fourth node exits and follows. |
| It loses nothing | In four orders of the nodes, each of 19,005 to 21,505 decisions had every node's ballot, and they were at most 2.2 to 3.0 s apart. Two manual votes from before it still counted. All four stores passed an audit, and both verifiers accepted the receipts of 0.4.0. |
| Version 5 keeps the promises | A model-written checker of client histories found no violation in one run of 7 processes, with 10,146 requests, 27 boundaries and 8 faults |

## Cost

- Clients, verifiers and mirrors of 0.4.0 stop at version 5, also on a new ledger.
- A block's bound on work rises from 32,768 to 45,056 units. Each passed proposal costs two more lookups in a small map.
- The version is part of the ledger ID, which draws the leaders. With version 5 as the simulator's default, 10 scripted cases in the 67 classes that ran failed; the random scenarios passed.
  Under version 4, with four other names of the ledger, 0 to 6 of them failed too, so those six depend on their leaders. The other four are [traced below](#four-simulator-cases-under-version-5).
  Their seeds were not changed: the default stays 4, and 18 random scenarios, the tests of held records and one upgrade run under 5.
- `upgrade/later-version.json` of the test vectors had version 5 as its unknown one, and now has 127.

## Four simulator cases under version 5

They fail with `-Dcirrane.rulesVersion=5`, and `BacklogRecoveryTest` with its version changed. No trace led to a rule of version 5.

| Case | Trace |
| --- | --- |
| `SubmissionQueueTest.sendsAProposalToEachLeaderOnceAndThenWithAGrowingDelay` | The delays grow (842, 1,318, 2,080 and 4,160 ms), and five copies fit in the 10 s where the test counts four. Why they start lower was not traced. |
| `StreamingTest.theNextLeaderCannotMakeTheCurrentOneAGatewayOrFillTheNetwork` | The leader forwards all 48 parts, the first six each to one node. By reading, it is its group's relay in that view: a current leader is never a gateway for inputs. |
| `PlantedFaultTest.aCommitQuorumOneUnitTooSmallIsCaught` | The fault is caught, by `UNJUSTIFIED_VOTE`, before the two invariants that the test names |
| `BacklogRecoveryTest.noNodeObjectsWhileTheBacklogOfAnOutageDrains` | **An open bug.** The leader has 14% of a core, and proposes every 430 ms. After 25 such blocks, 17 followers hear nothing of it for the 400 ms of a view timeout, and end its term. Nobody objects, and the backlog keeps falling. |

In the last case the leader's replica thread is busy, and that thread also sends the heartbeats. `knownIssueALeaderThatIsBusyWithABacklogCountsAsSilent` pins it. It may explain some of the honest terms that ended on 600 nodes, which is unchecked.
No fix was tried, because a change to pacing needs a run at that size.

## What it leaves out

None of these was built.

| Bug | Why |
| --- | --- |
| [The ledger's time stays ahead](future-block-time.md) | A reset would make expired proposals timely again, after their IDs have left the state, so one could pass twice. Values that were in force would become scheduled again. |
| A fifth of the weight can withhold the upgrade of versions 1 to 3 | That boundary precedes version 4, so no later rule reaches it. Consent by a mere commit quorum would change the rules on less weight than the charter demands. `UpgradeTest.knownIssueLessThanAThirdOfTheWeightWithholdsTheUpgradeAndAllInput` pins it. |
| [Retired keys mislead a node in their epoch](retired-keys-halt-nodes.md) | It needs an input from the operator, and no rule |
