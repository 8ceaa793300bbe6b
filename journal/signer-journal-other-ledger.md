# Signers accepted the journals of another ledger

**Found by** an independent model-run test of voting. After a trial run, a new genesis used the same keys and the signers' old directories.
All nodes were ready, and nothing committed.

**Cause.** Journal records name an epoch number and no ledger. Only a node's data directory recorded its ledger.

**Fix.** The signer stores the ledger ID of the first node that connects, and greets with it. Both ends refuse another one. Nothing else was tried.

**Test.** `RemoteSignerTest.aNodeRefusesTheJournalOfAnotherLedger`.

**Real processes**, one run each. The case and its control pass.

**Cost.** One more message per connection in version 4 of the signer protocol.

## Journals of earlier releases

These were still bound at their first use, so a wrong one was not noticed. Nothing in such a journal names its ledger, so the signer now refuses to start with a used journal and no `ledger-id` file, unless `signer.json` has `ledger_id`.
A new or missing journal has signed nothing, and is bound as before. `RemoteSignerTest.aUsedJournalWithoutALedgerIdRequiresAConfiguredOne` failed without the check. The cost is one upgrade step from 0.2.0.
