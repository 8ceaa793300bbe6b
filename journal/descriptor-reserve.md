# The reserve of file descriptors followed the node count at the start

**Cause,** by reading. Retired keys, guest keys and added nodes can connect too, so the API's share could take descriptors that they and the storage need.

**Fix.** `PeerTable` counts the keys that it admits, and both listeners compute their shares from that count for each new connection. A boundary logs a warning if the limit
has become too low. Stopping the node there was not chosen, because every node would stop at the same boundary.

**Tests.** `PeerTransportTest` covers the count, and `ConnectionGuardTest` a share that changes. No run has exhausted the descriptors, before or after. Open connections stay when the share falls.
