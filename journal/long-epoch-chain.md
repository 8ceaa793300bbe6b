# After 520,000 snapshot changes, new receipts and most answers were refused

**Found by** independent model-run tests of proofs and of the ledger. `verify`, `head`, `value`, `tally` and `audit --node` all hit the limit of 4,194,304
JSON tokens, and the count never falls.

**Cause.** A proof holds all transitions from the genesis. A node sent them in one body, and the readers bounded and built one tree for the whole document.

**Fix.** A node abridges a long list for a client that accepts it, and the client fetches and verifies the rest in pages. A file's transitions are decoded one
at a time, and each has the token limit to itself.

**Still open.** The format limits a file to 256 MiB. By arithmetic, that takes over a million changes of weights or member keys, and about 200,000 of
whole nodes. The [receipts of rules version 4](range-receipts.md) start at a trusted head, but the commands still write those of version 3 with all transitions. The proposal stream has [its own fix](stream-transitions.md).

**Tests.** `LongEpochChainTest`, and `VerifyCommandTest.verifyReadsTransitionsBeyondTheTokenLimit`.

**Cost.** A client verifies an abridged chain twice, and a node reads the rest of the chain for each page. Not measured.
