# A webhook behind a proxy that answered 502 counted as healthy

Found by reading, and shown on real processes by an independent model-run test of voting. The node became ready again 90 s into the outage.
With a quarantined proposer it never became unready.

**Cause.** A failed retry of one proposal looks the same for a bad proposal and for an outage, and the node assumed a bad proposal.

**Fix.** A failed retry that no success follows leads to a probe without proposals, whose failure is an outage. Its success ends no outage,
since a webhook whose database is down can answer the probe and fail every proposal.

**Test.** Seen failing without the fix: `WebhookTest.webhookThatFailsEveryRequestStaysDown` and
`errorStatusIsAnOutageWhileTheProposerIsQuarantined`.

**Cost.** At most one more request in 5 s while requests fail. A webhook that fails both on an empty list and on one proposal keeps its node
unready until another request succeeds, or 90 s after that proposal's last retry.
