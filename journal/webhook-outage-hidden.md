# A quarantined proposer hid an outage of the webhook

Found by an independent model-run test of voting. The webhook refused connections, and the node stayed ready.

**Cause.** The proposals of a quarantined member are sent as retries, and no retry could start an outage.

**Fix.** A refused connection or an unknown host starts an outage on a retry too. An HTTP error or a timeout on a retry still does not.

**Test.** Seen failing without the fix: `WebhookTest.refusedConnectionsAreAnOutageWhileTheProposerIsQuarantined`.

**Cost.** None.
