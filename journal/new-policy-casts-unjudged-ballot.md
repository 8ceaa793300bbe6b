# A new policy cast a ballot that the old one left to people

**Found by** a model-run test of the documented steps. A proposal for the board passed while a node was down. The node started under the old policy, and later got
`default: yes`, with which it cast an irrevocable late yes. The manual had also listed the general case as a limit: a node that was down at an opening used whichever policy it had on its return.

**Cause.** A hold was written only when the node judged an open proposal. Decided proposals got none, and a proposal that the node had not reached, in a downtime, a backlog or
the 500 ms before a sync, had nothing to show which policy it had opened under.

| Option | Verdict |
| --- | --- |
| Hold decided positions too | Built, but it covers only what the node has judged |
| Hold every proposal that opened before the policy was loaded | Not built. A restart with an edited file would leave every tariff of the downtime to the operator, and a wiped node all open proposals. |
| **Keep the replaced policies, and hold what the one at the opening leaves to people** | Chosen, beside the holds, which still cover a webhook's `manual` and state that has changed |

The files are named by the wall time of their load, since a node that starts does not know the present proposal number. A proposal that opens within the clocks' offset of a change can
thus be judged by the neighboring policy. A release is stored, so that the old policy does not hold the ballot again. On a new disk the first policy also stands for the time before it.

The first version checked only on the policy thread. A model-run test of it cut a node off, changed its policy and healed the partition. The node then executed blocks that were not final for it,
and the replica thread cast 2 to 7 of 8 reserved ballots. A block from before the last reload now goes to the policy thread, which delays its ballots until it is final.

It also trusted the clock, and deleted the policies with a later load time. A model-run test started a node with a clock 10 minutes behind, which erased the old policy and cast the reserved ballot.
No policy is deleted for that reason now. The time of the last change moves up to the ledger's time less the monotonic time since the load, and moves back only while it is in the future.
A start commits its fence before it judges anything, so the ledger's time is current then. If the clock was ahead at a load, and the file changes again before a running node has seen the correction,
an older policy keeps holding ballots until that time.

Only the process of the load could correct its time. A model-run test started a node with that clock and without peers, and then restarted it with the true clock. The second start took the stored time
as certain, and cast the reserved ballot. Treating every start as the time of the last change was not built, since each later downtime would hold ballots by a long-replaced policy.
A time that is stored before the replica has been ready now has the suffix `.unconfirmed`. A start with the same policy treats such a load as its own. After another change, both that policy and its predecessor can hold a ballot.
So a proposal that opens between an unconfirmed start and the next one can be held although the new policy was loaded. By reading, a reload stays exposed if a node that was ready is cut off, has a clock that is behind, and stops before it sees a new block.

The test of the clock also found that a hold on a decided proposal could not be released after 60 s, when its page had left the memory. A release now loads the page, as a vote does.

**A lost disk.** A blank tally looks the same whether the proposal awaited people or the node was down, so a changed policy cast both.

| Option | Verdict |
| --- | --- |
| Hold everything from before the start | It ends every wiped node's unaided return |
| Infer a hold from the node's ballots on later proposals | A policy that leaves everything to people casts none |
| Put the policy's hash into the fence, or leave it with peers | A format or a protocol. A fence misses reloads. |
| **Hold what opened before the policy file's last change** | Chosen. The inode's change time survives the data directory, and follows a rename or a restored backup, which the modification time does not. |

A new data directory stores an unknown policy, which leaves everything to the operator, for the time before that change. It is deleted if the voter's first fence follows the change, so a node that has never run holds nothing.
On four processes, a wiped node cast the held yes before the fix. It now holds it until `ballots release --all`, and with an unchanged file it votes unaided.
The price is that a file which is installed anew with the same text holds the outage's proposals too, and their late ballots are not cast without a release.

**What stays open.** A disk that is rolled back lacks the policies since its copy. A configuration that is changed to name another, older file is not noticed after a lost disk.

**One budget for several policies.** A model's reading found that the candidates of an unconfirmed start shared one budget of steps, so that two costly policies held a ballot that each would cast. Each has its own now.

**Cost.** One synced file per change of the policy, and one rename if the change came with a start. A proposal from before the last change is evaluated twice; any other costs one lookup in a sorted set.

**Tests.** `PolicyChangeTest.aBallotThatAwaitedTheBoardOnlyAfterTheOutcomeIsHeld`, `thePolicyAtTheOpeningHoldsABallotThatTheNodeHasNotJudged`, `thePolicyAtTheOpeningHoldsABallotOfABlockThatArrivesLate`, `aStartWithAClockThatIsBehindKeepsTheOpeningsPolicy`, `anIsolatedStartWithAClockThatIsBehindKeepsTheOpeningsPolicy`, `aChangeAtAStartThatBecameReadyHoldsNothingOfTheNextDowntime`, `aHoldIsReleasedAfterItsPageHasLeftTheMemory`, `aNewDiskHoldsWhatItsFirstPolicyLeavesToPeople`, `aNewDiskHoldsWhatOpenedBeforeTheLastChangeOfThePolicyFile`, `aVoterThatHasNeverRunHoldsNothingOfTheTimeBeforeItsPolicyFile`, and `CostlyRulesTest.eachPolicyThatMayHaveBeenInForceAtTheOpeningHasItsOwnBudget`.
