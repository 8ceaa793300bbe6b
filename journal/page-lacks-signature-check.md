# A page of entries verified with a false member signature

**Found by** an independent model-run test of clients. It replaced `entries[0].proposal.signature` in a saved page, and both verifiers exited with 0.

**Cause.** An entry holds the proposal's ID, which does not cover the signature, and the algorithm for pages checked no signature of a member.

**Fix.** Both verifiers and the Java client check each signature of a page under the proposal's `member_key`, which the ID covers, as they do for a receipt.
The bug was first left open on the wrong belief that the check needs the snapshot of the opening, and so a new format.

**Test.** The row `page-member-signature.json` of `test-vectors/commands.json`, which both verifiers run, and `RequestSequenceTest.historyRefusesAPageWithAFalseMemberSignature`.

**Cost.** One Ed25519 check per signed set of a page. `EntryList.checkEntries` takes the scheme and the ledger's ID.
`dispatcher.mjs` neither uses nor passes on a member signature, so it does not pay for the check.
