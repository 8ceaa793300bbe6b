# A guest could not fetch a checkpoint

Found by an independent model-run test of histories.

**Symptom.** The bootstrap peer closed the connection at the first request for rows, and the guest replayed the whole ledger.

**Cause.** A request was limited to 4,096 rows, about 215 KB, and a guest's frame to 64 KiB.

**Fix.** Requests are limited in bytes too. A higher limit for guests was rejected, since retired keys could then fill the buffer for
incomplete frames.

**Test.** `PeerCheckpointSourceTest`, which failed without the fix.

**Cost.** A checkpoint of small rows takes about three times as many round trips. Not measured.
