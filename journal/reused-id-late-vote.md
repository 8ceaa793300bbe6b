# One member's late vote was shown as another's

**Found by** an independent model-run test of proofs. A node of m0 took the ID of m4's removed node and voted late. `verify --votes`, `tally` and
`report` showed a dissent of m4.

**Cause.** Both verifiers and the specification matched the signer of a later epoch to the entry's snapshot by its node ID alone.

**Fix.** The member ID must match too, under every rules version. Other signers are ignored, since chains can already hold such a ballot.
A successor of the same member still counts for that member: within one boundary, a transition does not tell it from a key rotation.

**Tests.** `BallotArchiveTest.ignoresTheLateBallotOfAnotherMembersNodeWithTheSameId`, and the vector `upgrade/reused-node-id.json` in
`verifier-js`.

**Cost.** None.
