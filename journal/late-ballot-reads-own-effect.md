# A restarted node judged a proposal by its own effect

Found by an independent model-run test of voting. Under the rule "no if the key changed in the last 30 days", a restarted node
signed a late no on the key's first value. A retry showed a webhook the proposal's own value as `current_value`, with the same result.

**Cause.** Deferred proposals were evaluated against the finalized state, also after their outcome. Webhook requests held that state too.

**Failed attempt.** Leaving such ballots to the operator broke two tests of `WebhookTest`: a default webhook was never asked about a passed proposal.

**Fix.** A key that was set since a decided proposal opened is read from the history before its outcome, and `now_ms` is the opening time.
The store can be ahead of the policy thread, so an equal value from an entry that the thread has not seen counts too. The ballot is
manual if that history is missing, for a governed setting, and if `offenders` is read for a decided ban or membership change.

**Tests.** Seen failing without the fix, in their first form: `PolicyEngineTest.aRestartedNodeDoesNotJudgeAProposalByItsOwnEffect`,
`anOutcomeThatThePolicyThreadHasNotSeenDecidesNoBallot` and `WebhookTest.doesNotShowTheWebhookAProposalsOwnEffect`.

**Cost.** One history read on the policy thread per such key. Not measured.
