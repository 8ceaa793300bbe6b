# A row ran after its predecessor had failed

**Found by** independent model-run tests of clients and of the ledger. A file added a type and set one key 400 times. Nine rows were
refused with `unknown_type`, and a second `submit` applied them last, so the value ended at 9. With `expected_version: current`, a second
row overwrote another member's change after the first was superseded. A proposal also passed after `unknown_type`, which was called final.

**Cause.** `RowRunner` started a row once its predecessor had any result. `unknown_type` was not conditional, although a `charter_change`
adds types, so nodes ran no read barrier for it and the client ignored copies at other nodes.

**Fix.** A row starts only after the previous row of each of its keys has succeeded, and the dry run forecasts the same. `unknown_type` is conditional.

**Tests.** `SubmissionResultsTest.sendsNoRowAfter*` and `RefusalTest.reportsAnUnknownResultIfASilentNodeMayHaveAcceptedTheProposal`.
One case of `ScheduleCommandsTest` expected a row to pass after a superseded one, and now expects `not_sent` from the run and the dry run.

**Cost.** A rejected row stops the later rows of its key, also in each repeat of `submit`. `unknown_type` takes a read barrier. Not measured.
