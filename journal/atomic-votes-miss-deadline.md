# Votes on many atomic proposals missed the margin

Found by an independent model-run test of the fixes to backlogs. All operators voted over 5 s before the deadline of one plain proposal and
400 proposals of 1,100 changes. Over 200 expired, and the plain one with them.

**Causes.** A block decided about 2,048 changes of a backlog, however near their deadline was. The signer took the newest batch first, whatever it cost
and whenever it expired. So one old proposal also expired behind a backlog with later deadlines.

**Fix.** In a backlog, the signer takes the batches within 10 s of a deadline first, and plain batches before atomic or governance ones. A leader
gives sets with such a batch a separate limit, of 12,288 changes. The rules allow 16,384, so block validity is unchanged.

| Alternative | Why not |
| --- | --- |
| 12,288 for every backlog | Tried in the simulator. Each block of any backlog costs six times as much. |
| A leader holds the block time at the deadline | By the code, voters allow 1 s beyond the supported clock skew, and the block's travel needs that. Proposals would also pass after the real deadline. |
| Admission limits the work per deadline | By arithmetic, a shared limit lets one member block the others, and a share for each of 140 members is one or two large proposals. |

**Tests.** In `AtomicBacklogTest`, seen failing without their fixes: `aPlainProposalDoesNotWaitForNewerAtomicOnes`,
`hundredsOfAtomicProposalsPassWithinTheMargin` (210 of 300 expired) and `anOldProposalDoesNotExpireBehindABacklogWithLaterDeadlines`.

**Real processes.** Four nodes on a loaded machine, one run each. The policies changed to yes 6 s before the deadline, and a reload takes up to 1 s.
Of 400 proposals, 102 expired before the fix and none after it. The last ones passed under a second before the deadline.

**Cost.** In the last 10 s before such a deadline, blocks took about 150 ms in that run, not 50 ms, and other proposals wait for them.

**Still open.** Execution now sets the limit: about 100,000 changes a second in that run, and at most 12,288 per block. The quotas admit more with one deadline
(`AtomicBacklogTest.knownIssueAMillionChangesExpireDespiteTheMargin`). A fix needs a rule that lets recorded ballots decide after the deadline, which changes block validity and receipts.

## Under rules version 4

A block records ballots whatever it can decide, and the turn may follow the deadline. `AtomicBacklogTest.aMillionChangesPassWithinTheMargin` passes, and failed with a planted expiry that precedes the count.
