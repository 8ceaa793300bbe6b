# `ballots list` printed content that a node had forged

**Found by** an independent model-run test of clients. One node changed a value in its listing, and the command printed it for all nodes, under the real ID.

**Cause.** The command took each proposal from the first node and checked nothing.

**Fix.** The listing has the member's key and the nonce, and the command recomputes each ID. A node whose listing fails is reported as an error. If nodes
differ on the current value, which has no proof, the proposal gets a `conflict` field.

**Test.** `FaultyNodeTest.listsNoBallotWithForgedContent`.

**Cost.** The command refuses the listing of an earlier release.
