# One unknown ID failed all manual votes of a request

**Found by** a model-run review of [an earlier fix](missing-history-denies-outcome.md), and reproduced over HTTP on five nodes in one process.

**Symptom.** A pruned node answered 503 to the whole request, at every retry, and stored no vote of it.

**Cause.** The node cannot tell an unknown proposal from a pruned one, and that exception ended the request.

**Fix.** That ID gets the result `unavailable`, and the other votes are cast. `ballots vote` still exits with 3.

**Test.** `PrunedVoteTest` failed without the fix.

**Cost.** A caller of the route must handle one more result.
