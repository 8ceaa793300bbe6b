# Withdrawals expired a whole backlog in one block

**Found by** an independent model-run test, on real processes with honest nodes.

**Symptom.** 9,600 proposals of 62 KB reached their deadline during a pause, while a member withdrew about 250 small ones from the same batches.
Commits stopped for about 30 s at a time, and two or three of four nodes ran out of memory.

**Cause.** A block that holds a withdrawal expires everything that is due in that batch. The limit on expiries covered only the batches that the block selects itself.

**Fix.** A leader applies the same limit, `ExpiryBudget`, to the overdue batches that withdrawals add. Their nodes resend the other withdrawals.

**Test.** `DeadlineRulesTest.aLeaderSpreadsWithdrawalsFromOverdueBatchesOverBlocks`. Without the fix, one block had all 1,010 decisions.

**Rerun**, once. With a rewritten script, on four nodes: no node exited, and the 9,600 proposals and 250 withdrawals had their entries 8.6 s after the pause.
The ledger grew at least every 0.4 s.

**Cost.** A withdrawal from an overdue batch can wait for its next resend, 1 to 4 s. Its proposal can pass meanwhile. A leader [now keeps it](large-withdrawals.md) for its next blocks.

Such a block stays valid. [A second fix](leader-expires-backlog.md) covers a faulty leader.
