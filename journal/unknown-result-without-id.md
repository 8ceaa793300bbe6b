# `propose` failed without naming its proposals

**Found by** an independent model-run test of clients. `propose --no-wait` at a paused node, and a file whose receipts could not be written,
exited with 3 and printed no ID, while the proposals passed. A review found that one node's 404 for an epoch turned a `passed` row into `refused`.

**Cause.** The client's error had no ID, and a failure to save a receipt replaced the verified outcome or ended the run before its report.

**Fix.** Each unknown result names the ID. `Outcomes.saveReceipt` states the outcome in its error. A row keeps its status and gets a `receipt_error`.

**Tests.** `SubmissionResultsTest`: `refusesAnAcknowledgmentOfAnotherIdAndNamesItsOwn` and the two tests of receipts that cannot be saved.

**Cost.** None.
