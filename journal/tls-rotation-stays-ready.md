# A node with a retired TLS key stayed ready

Found by an independent model-run test of voting. After a change of only `tls_key_hash`, the node logged nothing and was ready, but its peers
treated it as a guest and counted none of its votes.

**Cause.** `NodeIdentity` held only the signing keys.

**Fix.** It holds the TLS key's hash too, so the node observes, logs why, and is not ready until it restarts with the new key.

**Test.** Seen failing without the fix: `ReadinessTest.nodeWithARetiredTlsKeyObservesUntilItHasTheNewOne`.

**Cost.** None known.
