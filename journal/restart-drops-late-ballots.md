# A restart dropped late ballots, and a node could choose twice

Found by independent model-run tests of history and of restarts. After SIGTERM, a signed and journaled no was never recorded, and the
webhook was not asked again. Reading that code showed two ways to a second signed choice, which the simulator then reproduced: a late
record after a restart, and a late no after a yes that had missed its batch.

**Cause.** The journal released a sheet when its batch closed, whether or not the chain held it. Late choices existed only in memory, and
the signer signed them unchecked. A stale journal also discarded the choices that it did hold.

**Fix.** The journal is the one record of a choice. It holds late choices from the moment they are queued, and the unrecorded choices of a
closed batch until their deadline. The signer checks late records against both. A restarted node takes over its journal's batches, so
their choices become late records if they close during the replay, and the policy is told of their blank positions.

**Tests.** Seen failing without the fix, in `LateBallotTest`: `aLateChoiceSurvivesARestartAndIsRecordedOnce`,
`aSignedLateChoiceBindsTheNextProcess`, `aSignedChoiceIsRecordedIfItsBatchClosesWhileTheNodeIsDown` and
`anUnrecordedYesBindsTheNodeAfterItsBatchHasClosed`. `ClosedChoicesTest` covers the signer.

**Cost.** Journal format 2 and signer protocol 4. Up to three more journal writes per late record, and up to 12 MiB of retained sheets.
Speed was not measured.

**Related.** [A forgotten question](restart-forgets-question.md), and [a batch that a checkpoint skips](checkpoint-drops-late-ballots.md).
