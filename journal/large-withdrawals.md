# Withdrawals of large proposals stopped commits

**Found by** an independent model-run test, on four honest nodes of a loaded machine.

**Symptom.** A member withdrew 800 proposals of 2,000 changes, and another member's proposals took up to 13.2 s.
They took up to 7.8 s if the 800 expired while one operator voted on small proposals of the same batches, and 1.6 s if they only expired.

**Causes.** A block took 256 withdrawals, whatever the size of their proposals. And a ballot counted only the work of its own proposal,
although its block expires all that is due in the batch.

**Fix.** Block validity is unchanged.

- A withdrawn proposal above 8 KiB counts toward the 2 MiB of `ExpiryBudget`, which [voters check too](leader-expires-backlog.md). A leader keeps the
  withdrawals that do not fit, and members take turns in its next blocks.
- From 1 s before its first deadline, a batch with extra work counts toward a signer's backlog by its bytes. That gives about 2 MiB per set, and per signer and block.
  An earlier start would slow timely ballots, and so lose some.

**Tests.** Both of `LargeDecisionsTest`. Without the fix, one block had 150 withdrawals where 19 fit, or up to 147 expiries.

**Rerun**, once each. The highest latency was 1.2 s with the withdrawals, which took 6 s and not 50 s, and 2.5 s with the ballots.

**Cost.** A large withdrawal can wait for several blocks, and its proposal can pass meanwhile.

**Still open.** `knownIssueADelayedSetExpiresManyBatchesInOneBlock` shows that a delayed set exceeds the limit. No fix was tried.
By the code, a faulty signer's set, or one that a stall delays across the deadline, can still make one block expire 16 MiB.
Several signers on different batches can reach the block's limit of 32 MiB.
