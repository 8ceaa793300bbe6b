# A verifier that starts from the genesis trusts retired keys

**Found by** an independent model-run review of the promises.

**Why no fix is possible with these signatures.** Whoever later obtains a quorum of an old epoch's keys can sign every message of a run in which those
nodes chose another successor epoch. That run is legal, so an offline verifier must accept its receipts. The forged files are the same bytes, and the
verifier has no input but them and the genesis.

Forward-secure signatures would make the keys of honest nodes useless for past epochs. They need another signature scheme, the project writes none of
its own, and they would not protect the epochs that released ledgers have already signed.

**What could be fixed.** A recent head is the missing input, and `--trusted-head` now [covers evidence and votes too](trusted-head-retired-keys.md).
