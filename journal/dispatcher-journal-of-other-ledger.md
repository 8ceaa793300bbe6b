# The dispatchers took another ledger's journal

**Found by** a model-run test that followed the manual as a new member. With the journal of a trial ledger, both example dispatchers skipped decisions and exited with 0.

**Cause.** The journal held an index, and no ledger ID.

**Fix.** Each record holds `ledger_id`, and another one ends the program with 2. An older journal has none. It is accepted and gains the ID with its next record, unless
`--once` finds its index past the ledger's end. Comparing only the size was rejected for new journals: a longer ledger passes, and a slightly stale head would fail.

**Cost.** 79 bytes per record.

**Tests.** Two cases of `examples/dispatcher.test.mjs`, and the end of `DispatcherExampleTest`. All failed before.
