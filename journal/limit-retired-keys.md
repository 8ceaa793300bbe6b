# A verifier that starts from the genesis trusts retired keys

**Found by** an independent model-run review of the promises.

**Why no fix is possible once the keys are obtained.** Whoever later obtains a quorum of an old epoch's keys can sign every message of a run in which those
nodes chose another successor epoch. That run is legal, so an offline verifier must accept its receipts. The forged files are the same bytes, and the
verifier has no input but them and the genesis.

Rotating a key and destroying the old one keeps it from being obtained. Operators can do that; automatic rotation was not tried.

**What could be fixed.** A recent head is the missing input. `--trusted-head` now [refuses evidence and omits votes](trusted-head-retired-keys.md) that rest on earlier keys.
`cirrane verify` and `verifier-js` have that option. The explorer and the dispatchers start from the genesis; they could pass the result of `trustHead` in its place. A running node knows the current keys, and no longer halts for retired ones.

An independent model-run review checked this argument, and its corrections are included.
