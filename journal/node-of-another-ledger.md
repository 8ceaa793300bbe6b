# Commands accepted the answers of another ledger's node

**Found by** an independent model-run test of clients. With a wrong genesis or URL, `keys`, `status`, empty lists and each 404 were printed as answers.

**Cause.** Only a signature tied an answer to the ledger, and these answers have none.

**Fix.** Each request names the client's ledger ID in a header, and a node refuses another one before it acts.

**Test.** `FaultyNodeTest.refusesTheNodesOfAnotherLedger`.

**Cost.** 85 bytes per request. A node of an earlier release ignores the header.
