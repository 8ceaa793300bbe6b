# Two connections to a rotated bootstrap peer replaced each other

Found by an independent model-run test of the fix for [rotated keys](rotated-peer-keys.md), which caused it.

**Symptom.** A joining node made a handshake every 2 s, and caught up at half the speed.

**Cause.** It dialed one node both as a bootstrap peer and for its unknown key. That node keeps one connection per guest.

**Fix.** If a bootstrap peer is connected with that key, no second connection is opened. Keys are compared, since one host can have
several names.

**Test.** `PeerTransportTest.opensNoSecondConnectionToARotatedBootstrapPeer`, which failed without the fix.

**Cost.** None.
