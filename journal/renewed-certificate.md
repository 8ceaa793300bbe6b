# A renewed certificate was not loaded

**Symptom.** The API served its first certificate until a restart, and the node stayed ready after that had expired.

**Fix.** `ApiCertificate` reads both files every 2 s, and compares their contents. A file watcher or a modification time can miss the swap of a symbolic link.
A pair that does not match leaves the previous one in use. An expired certificate makes the node unready, and an alert fires two days earlier. Only the leaf counts, since an expired
cross-signed intermediate can be harmless.

| Other input | State |
| --- | --- |
| The webhook's `ca_file` | Was read once per policy. It is now read for each new connection. |
| The webhook's token | Read for each request |
| Peer and signer TLS keys | Pinned by hash, and never expire |
| The operator token, the JDK's trust store, a command's `--ca-file` | Read once per process. Not changed. |

**Tests.** `ApiCertificateTest` and `HttpPosterTest` failed without the fix.
