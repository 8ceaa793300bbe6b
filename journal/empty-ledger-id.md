# Refuted: a power loss or a full disk leaves `ledger-id` empty

**Suspected by** a model-run review, since a node with an empty `data/ledger-id` exits with code 2 at every start.

**Why not.** The file's only writers, `StartupChecks` and `SignerServer`, use `DurableFiles.replace`. That writes and syncs a temporary file, and only then renames it.
A failed or interrupted write leaves just the temporary file, which the next start overwrites. The [one recorded case](fault-testing.md) came from a script that had
copied a data directory without a sync.

**Test.** `StartupChecksTest.theLedgerIdFileAppearsOnlyAfterItsContentIsSynced` passed on the unchanged code. It covers a temporary file that cannot be opened, an empty one, and the order of the syncs.
