# A recovery reply left out ballot sets

Suspected by an independent model-run review.

**Symptom.** In the simulator, a peer that held 512 unrecorded sets of a node returned 256. A restored node could have contradicted the others, and been accused.

**Cause.** The peer's budget is in bytes, and the reply's limit was a smaller count.

**Fix.** The limit is 16,384. A signer has under a third of the weight, so its budgets hold under 5.5 MiB, and a set is charged over 448 bytes: under
13,000 sets. Pages were rejected, since the held sets change between them. The receiver stops at the first forged set.

**Tests.** `DurableClaimTest.aRecoveryReplyReturnsEveryHeldSetOfItsReceiver` failed before the fix. `JournalAuditTest.aForgedSetEndsTheChecksOfItsReply`
covers the stop. Not run on real processes.

**Cost.** A reply of genuine sets that the journal lacks costs a signature check for each. An earlier release cannot decode a reply with over 256 sets.
