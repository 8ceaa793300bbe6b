# After a restart, nodes ignored a ballot that contradicted a counted one

Found by an independent model-run test of histories. A no on a closed batch, sent 27 s after the counted yes to three restarted nodes, got no entry.

**Cause.** The list of recently closed batches was only in memory, and a leaf on any other batch passed for compared.

**Fix.** Every leaf whose batch is not in the state is compared with the stored blocks. The list now only selects a budget, and is stored.

**Test.** Seen failing without the fix: `DurableClaimTest.aBallotOnABatchThatClosedBeforeARestartIsComparedWithTheChain`.

**Cost.** One index lookup on a worker per unrecorded leaf on an unknown batch, paced as before. Not measured.
