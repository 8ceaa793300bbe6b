# Unverified answers waived a checkpoint's consistency proof

Found by an independent model-run review of the promises.

**Symptom.** A node took the checkpoint of another branch if its peers withheld the proof and denied holding its next block. That needs a fork, so
more than the fault bound, but the node then left its branch in place of halting.

**Cause.** An exception for pruned peers rested on `hasNextBlock`, which nothing verifies.

**Fix.** The exception is gone. It was thought necessary for long-absent nodes, but a node prunes only what non-pruning nodes with over a third of the
weight hold. A peer without a proof is bypassed, and the next of six rounds draws others by weight.

**Test.** `LedgerSyncTest.adoptsOnlyACheckpointThatProvablyExtendsItsLedger`: two of its new cases failed before the fix.
`bypassesPrunedPeersThatCannotProveConsistency` shows that one full peer is enough. No fork was run on real processes.

**Cost.** A node with entries that reaches only pruned peers waits for a full one, or for its operator to move its ledger away. The log names the cause.
