# A backfill never asked a bootstrap peer

Found by an independent model-run test of the operator's tools.

**Symptom.** After one proposal had replaced all nodes, the new ones took checkpoints from the old ones, but never their history.

**Cause.** The backfill took the last of a list of peers that starts with the bootstrap peers.

**Fix.** It draws from the whole list, and stays with a peer that delivers for at most 16 requests. An unlimited stay would let one
slow faulty peer hold it.

**Test.** `LedgerSyncTest.backfillsFromABootstrapPeerOutsideTheSnapshot`, which timed out with the old draw.

On real processes the case passes. Its control can no longer be set up, since it gives one member 40% of the weight.

**Cost.** A dead address in `bootstrap_peers` costs a timeout at some draws. Repairs still ask only the snapshot's nodes.
