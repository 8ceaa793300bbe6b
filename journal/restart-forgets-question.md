# A restart forgot a question to the webhook

**Found by** a model's reading of the fix for dropped late ballots. On four real nodes, one node's webhook returned 502 while a proposal
passed. The node was restarted 12 s later, after another block. It never asked again, so the member's no was not recorded.

**Cause.** A restarted replica asks its policy only about the batches in its state, and a batch leaves that 10 s after its last outcome.
From then on the question existed only in memory. A proposal that waited for a valid policy file was lost in the same way.

**Fix.** `StoredQuestions` writes such positions to `data/policy-questions`, 5 s after the outcome or once the batch has left the state.
The file can be older than an answer, so after a start each position is checked against the journal and the chain before the rules see it.
The same run, with a SIGTERM and then a SIGKILL, now records the no.

**Tests.** Seen failing without the fix, in `WebhookTest`: `aQuestionOnADecidedProposalSurvivesRestarts`,
`aDecidedProposalAwaitsAValidPolicyAcrossARestart` and `aStoredQuestionIsDroppedIfTheJournalOrTheChainHoldsAChoice`.

**Related.** [A stop before the write](crash-loses-late-ballot.md).

**Cost.** Up to two synced writes a second on the policy thread, only while an answer is over 5 s late. One read of a batch's ballots per
restored position. Speed was not measured.
