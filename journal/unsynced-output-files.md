# Saved receipts were not synced

**Found by** a review of the code. No power loss was tried.

**Cause.** `Json.writeFile` and `sign` closed their files without a sync.

**Fix.** Both sync the file and its directory.

**Test.** `SubmissionResultsTest.syncsASavedReceiptAndItsDirectory` records the syncs with the flight recorder.

**Cost.** Two syncs per file, so also per row with `--receipt-dir`. Not measured.
