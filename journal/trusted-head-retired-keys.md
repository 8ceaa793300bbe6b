# A trusted head did not keep retired keys from forging evidence and votes

**Found by** an independent model-run test of proofs. With a quorum of retired keys it signed a chain of epochs that left the true one and returned
before the trusted epoch. `verify --trusted-head` then accused an honest node, swapped two members' votes and showed a late ballot that nobody cast.

**Cause.** Only heads were checked against the trusted epoch. Evidence, carried receipts and late ballots used older snapshots that nothing pins.

**Fix.** Before the trusted epoch, evidence, a carried receipt and a bare snapshot get no verdict, and late ballots are omitted. A receipt that was
opened and decided in one epoch still verifies, since its opening header pins the snapshot.

**Test.** `VerifyCommandTest.trustedHeadVouchesForNothingThatRestsOnEarlierKeys`.

**Cost.** True proofs of those kinds need a verifier that starts from the genesis or from an earlier head.
