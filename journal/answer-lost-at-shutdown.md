# A stop just after a start loses a webhook's late answers

**Found by** an independent model-run test of the fixes to lost votes. In one run with 17 restarts, a node lost 43 late ballots. Their answers came within 90 ms of a SIGTERM.

**Cause.** A question left `policy-questions` as soon as it was answered. If the replica had stopped, or the process ended before the journal's sync, nothing held the choice or the question.

**Fix.** A row stays until the replica reports that no choice on its batch awaits a block. The next process already checks each stored position against the journal and the chain.

**Test.** `WebhookTest.aStoredQuestionIsAskedAgainIfItsAnswerReachedNoBlock` failed before.

**Cost.** One task on the replica thread every 500 ms while such a row exists. A row keeps its answered positions, and a restart checks each.
