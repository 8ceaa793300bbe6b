# The reproductions of earlier bugs under rules version 4

**Problem.** Each bug of an earlier release has a script that reproduces it on real processes. Version 4 replaced the ballot path, the receipts
and the peer protocol, and most storage tests still build chains of version 3. A fix could therefore have been lost without a failing test.

**Method.** The scripts and the [fault scenarios](fault-testing.md#earlier-results) ran on commit `83db99c1`, on a shared 32-core VM with a load
average of up to 195. Most nodes ran without the optimizing compiler, to save CPU time. The script for a damaged startup cache was not run.
Every script that this file does not name passed; two of them needed a second run, after their set-up had timed out under load.

## Scripts whose format changed

An adapted script differs from the original only as stated.

| Case | What changed | Covered on version 4 by |
| --- | --- | --- |
| A damaged block hides a late ballot | Late ballots are records of the receipt | `RecordHistoryTest.neverOmitsTheLateBallotOfADamagedBlock` (new; it failed with a reader that skips the block). The script passes when it takes the signature from the receipt. |
| Retired keys forge proofs under a trusted head | The forger builds the old receipt | `RetiredEpochProofTest` (new; it failed without the check of the trusted epoch) for counted and late ballots. Evidence and heads use the same code as before: `VerifyCommandTest.trustedHeadVouchesForNothingThatRestsOnEarlierKeys`, `ReceiptVerifierTest.trustedEpochRefusesEarlierHeadsAndOtherChains`. |
| An export saves another entry's evidence; a ban hits a successor | Two choice vectors are no offense any more | Both scripts pass with two conflicting proposals as the offense. `FaultyNodeTest.exportsNoEvidenceOfAnotherEntry` has the first case, and `OpenChangesTest.anOpenChangeDoesNotApplyToTheNextNodeWithItsId` the second. |
| A peer sends keys with one hash code | The peer protocol's version and the frame's layout | `ProposalTest.decodesKeysWithOneHashCodeWithinTheAllocationLimit`. The script passes with the new frame. |
| An unreadable sector | The script's injector fails only `read`, so the retry with `O_DIRECT` succeeds | `SegmentReadErrorTest.aPeerRepairsAPermanentError`, below the rules, on a chain of version 3. With wrong bytes in the sector the script passes. |
| A second late choice | The late ballot's form | `WebhookTest.operatorsLateVoteStandsAgainstAPromisedAnswer` |
| A new node's late vote under a reused ID | The same | `LateBallotsTest.aSuccessorInheritsNoChoice` |

Five scripts play a peer that signs ballot sets, which no longer exist, and were not run. Their cases run in the simulator, and only `double_signer`, `random` and
`byzantine_relays` send conflicting records to real processes.

| Case | Test |
| --- | --- |
| A kill erases a double ballot | `DurableSignatureTest.signaturesSurviveARestartRightAfterTheirArrival` |
| A stop drops a ballot of a closed epoch | `DurableSignatureTest.aBallotOfAClosedEpochSurvivesARestart` |
| A restart hides a conflicting ballot | `DurableSignatureTest.aBallotOnAPageThatWasRemovedBeforeARestartIsComparedWithTheChain` |
| A replay drops a double ballot | `DurableSignatureTest.aNodeThatReplaysABacklogKeepsSignatures` |
| A recorded conflict has no offense entry | `OffenseRulesTest.executionFindsAContradictionWhateverLiesBetween` |

## Scripts whose set-up later changes broke

A ballot that has awaited the operator is now held across a change of policy, and a leader keeps its term. Three scripts relied on the earlier behavior. They were identified by reading, and not run again.

| Case | Its set-up | Test |
| --- | --- | --- |
| A restart drops late ballots | A new policy decides a manual ballot | `LateBallotTest.aSignedChoiceIsRecordedIfItsPageBecomesColdWhileTheNodeIsDown`; `WebhookTest.aDecidedProposalIsSentAgainAfterRestarts` |
| A slow clock hides a rollback, and the node is accused of a second ballot | The same | `RestoredClockTest.aWrongClockMakesNoRestoredLeaderAnOffender` (new; it failed with an audit that marks no journal stale) |
| The same, with conflicting ordering votes | The load moves the leader | That test too: the restored node led, and only a paused node holds its last block |

[A later run](final-check-0.4.0.md#after-the-changes-to-overloads-readiness-and-the-central-leader) corrects this list: the third script passed, and the one for an unconfirmed refusal has the first one's set-up in its last case.

These tests use the simulator or a fixture. Of the three scripts on a slow clock, only the one for the fork still runs real processes. The test of colliding keys bounds the decoder's allocation, and sends no frame.

## One regression

A start now reads up to 512 recent blocks, for the ballots that [no tally row holds](tally-write-back.md). Damage in any of them made the node exit, and
only its next start recovered. `DamagedDiskTest` found it. The same start now rebuilds the index up to the block, and fetches the rest
(`RecordHistoryTest.opensBeforeADamagedBlockThatHoldsTheBallotsOfAHotPage`).

The rebuild executes the whole ledger, and a pruned node fetches a checkpoint. Fetching the one block would be cheaper, but the transport needs the
snapshot of the state that cannot be loaded. That was not tried.

## Failures under load

Each got one further run, unchanged, when the machine had more idle cores. None showed a wrong answer.

| Run | Under load | Second run |
| --- | --- | --- |
| `fast_sync`, with about 15 JVMs on 4 cores | The backfills took about 150 and 165 s, against a limit of 90 s | Both had ended 14 s after the last node voted |
| `heaviest_paused` | No proposal passed in the first 5 s; the longest gap was 5.1 s | Passed |
| A member's keys with one hash code | One receipt took 7.9 s, against a limit of 5 s | 0.42 s. The control beside it took 0.47 s, and the same 112 s of CPU time. |
| A chain of 530 large epoch changes | Three commands exceeded their 45 s on 61 MB | Passed |

The backfill amplifies contention. It sleeps three times as long as a step took, and that includes the step's wait for a core. In one run its thread had
5.8 s of CPU time and waited for 15.5 s, so it got about 6% of a core instead of 25%. Counting only CPU time would take more from the replica
on a saturated node, and was not measured.

## The checker's port

A model that had not written the port compared it with the earlier checker. Four histories that should fail passed, and each now has a case in
`HistoryCheckerTest` that failed first:

- Any lost journal excused any conflict entry of its node, and no conflict's evidence was verified.
- An offense entry of the next epoch also proved an earlier offense on another proposal.
- A contradiction needed only a valid signature, and no other choice in the blocks.
- A late entry needed only the sum of the timely weights, so a timely ballot that was not counted could replace a late one.

Runs also ended with an extra boundary, after which a wiped node used to vote again. It must now do so by itself.
