# A start did not wait for a signer behind a proxy

**Found by** a model-run test of the guards. Behind a TCP proxy, the signer started 5 s after its node, which exited after 2 s instead of waiting 15 s.

**Cause.** Only a refused connection was retried. A proxy accepts the connection and then ends it.

**Fix.** The start retries every failure of the path: a refused, reset or timed-out connection, an unknown host, and an end of the stream within the handshake. A refused key,
another ledger and a malformed message still end it at once. Retrying those too would delay each such error by 15 s.

**Test.** `RemoteSignerTest.waitsForASignerBehindAProxyThatEndsTheHandshake`, whose two cases failed before.
