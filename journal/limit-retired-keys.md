# A verifier that starts from the genesis trusts retired keys

**Found by** an independent model-run review of the promises.

**Why no fix is possible once the keys are obtained.** Whoever later obtains a quorum of an old epoch's keys can sign every message of a run in which those
nodes chose another successor epoch. That run is legal, so an offline verifier must accept its receipts. The forged files are the same bytes, and the
verifier has no input but them and the genesis.

Rotating a key and destroying the old one keeps it from being obtained. Operators can do that; automatic rotation was not tried.

**What could be fixed.** A recent head is the missing input. `--trusted-head` now [refuses evidence and omits votes](trusted-head-retired-keys.md) that rest on earlier keys.
`cirrane verify` and `verifier-js` have that option. A running node knows the current keys, and no longer halts for retired ones.

An independent model-run review checked this argument, and its corrections are included.

## Under rules version 4

The explorer's Trust page and both dispatchers take a trusted head. `faulty-nodes.test.js` signs a current-looking head of epoch 0 with all four keys of
that epoch, after the ledger has moved to epoch 1. From the genesis, the explorer shows the false value as proved, and both dispatchers end with 0 and no
change. With the trusted head all three refuse it. The first half is the limit above, and it also shows that the forgery is well formed.
