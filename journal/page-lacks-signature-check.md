# A page of entries verifies with a false member signature (open)

**Found by** an independent model-run test of clients. It replaced `entries[0].proposal.signature` in a saved page, and both verifiers exited with 0.

**Cause.** An entry holds the proposal's ID, which does not cover the signature, and the algorithm for pages checks no signature of a member.
The proposal, its member ID and its outcome are proved. A receipt with the same change is refused.

**Why it is open.** The signature needs the member's key at the opening, and a page has only the hash of the opening header. Adding that header changes a released format.
Trying every key that the member has had needs all earlier snapshots, which a verifier with a trusted head lacks. Neither was built.

**Test.** `RequestSequenceTest.knownIssueAPageVerifiesWithAFalseMemberSignature`.
