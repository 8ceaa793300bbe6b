# One node stopped `audit --follow`, and failed nodes went unnamed

**Found by** an independent model-run test of proofs. A server that answered 404 for all blocks made the audit miss a fork, name the honest nodes and
exit with 0. A stopped or forging node was not named within 30 s.

**Cause.** Any node's 404 ended a request for blocks. A request for a head was retried for its whole timeout, and the last failures were never printed.

**Fix.** A refusal of a block under a verified head is that node's failure. Each poll makes one attempt, and the run ends with every node that has failed.
A head whose blocks nobody serves is kept and compared once the audit reaches its height; otherwise the exit code is 3.

**Tests.** `AuditFollowTest`: `auditsAHeadWhoseBlocksOtherNodesDeny`, `reportsNoSuccessBelowAVerifiedHead` and `namesANodeAfterItsFirstInvalidHead`.

**Cost.** A head whose blocks nobody serves holds up a poll for `--timeout`.
