# Late records on unknown proposals made an idle cluster write

**Found by** a model-run review, and shown in simulation. A faulty node's records on IDs that no block had opened caused 16 blocks.

**Cause.** The ledger's state cannot look up a decided ID, so a leader limited late records only by their signer's credit.

**Fix.** A record is a reason for a block only if the leader's index or state has one of its proposals. Another record still joins a block that is built
anyway, so a wrong verdict cannot censor it. Without the whole history, a leader assumes that the proposal exists, and the holder of an escalated record
that it does not. No honest node therefore expects a block that an honest leader refuses.

**Test.** Seen failing without the fix: `ChangedChoiceTest.aLateRecordOnAnUnknownProposalMakesNoIdleClusterWrite`. The tests of the credit now name a real proposal.

**Cost.** One index lookup per honest record. A node that still lacks the decision after a checkpoint does not help to escalate it.

**Open.** A faulty node can spend the same credit on real proposals (`knownIssueRepeatedLateRecordsMakeAnIdleClusterWrite`), or at a leader that has pruned blocks.
Refusing repeats was not built. An honest node can repeat a record after a crash, and signs no other until a block holds it, so its next late `no` could be lost.

## Under rules version 4

A repeated record adds no ballot, and is invalid. `CastingTest.aRepeatedLateRecordMakesAnIdleClusterWriteNothing` failed with a ledger that takes it as a gain.
A faulty node can still escalate its withheld ballots one by one: 100 of them, 100 ms apart, caused 93 blocks. Each is a ballot that the chain must record, and the deadlines end it.
