# Withdrawals expired a whole backlog in one block

**Found by** an independent model-run test, on real processes with honest nodes.

**Symptom.** 9,600 proposals of 62 KB reached their deadline during a pause, while a member withdrew about 250 small ones from the same batches.
Commits stopped for about 30 s at a time, and two or three of four nodes ran out of memory.

**Cause.** A block that holds a withdrawal expires everything that is due in that batch. The limit on expiries covered only the batches that the block selects itself.

**Fix.** A leader applies the same limit, `ExpiryBudget`, to the overdue batches that withdrawals add. Their nodes resend the other withdrawals.

**Test.** `DeadlineRulesTest.aLeaderSpreadsWithdrawalsFromOverdueBatchesOverBlocks`. Without the fix, one block had all 1,010 decisions.

**Rerun**, once. No node exited, and all proposals of the backlog and all withdrawals had their entries 9 s after the pause.

**Cost.** A withdrawal from an overdue batch can wait for its next resend, 1 to 4 s. Its proposal can pass meanwhile.

**Still open.** Such a block stays valid, so a faulty leader can build it (`Version3RulesTest.knownIssueAValidBlockExceedsTheExpiryLimitThroughWithdrawals`).
Refusing it needs a new rules version. By the code, it can also hold more entries than a stored block may have, if faulty leaders opened full batches.
Ballots expire their batches too, within a block's load of 32 MiB. Neither case was run.
