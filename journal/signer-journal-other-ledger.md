# Signers accepted the journals of another ledger

**Found by** an independent model-run test of voting. After a trial run, a new genesis used the same keys and the signers' old directories.
All nodes were ready, and nothing committed.

**Cause.** Journal records name an epoch number and no ledger. Only a node's data directory recorded its ledger.

**Fix.** The signer stores the ledger ID of the first node that connects, and greets with it. Both ends refuse another one. Nothing else was tried.

**Test.** `RemoteSignerTest.aNodeRefusesTheJournalOfAnotherLedger`.

**Real processes**, one run each. The case and its control pass.

**Cost.** One more message per connection in version 4 of the signer protocol. A journal of an earlier release is bound at its first use,
so a wrong one of that release is not noticed (`knownIssueAJournalWithoutALedgerIdServesAnotherLedger`).
