# `submit` applied the rest of a file with an invalid signature

**Found by** an independent model-run test of clients, which edited one value of a signed file. The other rows passed.

**Cause.** Only the nodes checked signatures, row by row.

**Fix.** `submit` checks all signatures against the ledger ID first.

**Test.** `SubmissionResultsTest.submitsNoRowOfAFileWithAnInvalidSignature`.

**Cost.** One signature check per row. Not measured.
