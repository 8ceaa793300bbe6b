# An offender hid later offenses by getting itself ignored

Found by a model-run reading of the manual and the code.

**Cause.** After one invalid signature, the router dropped all messages of that node for the epoch, its valid conflicting ones included.

**Fix.** The claims that the ignored node has signed itself go to the claim exchange, and nowhere else. The first attempt kept a
trace of each invalid vote, which `FloodTest` caught.

**Test.** Seen failing without the fix: `DurableClaimTest.theClaimsOfAnIgnoredNodeCountAgainstIt`. `EVIDENCE_DELAY` no longer excuses ignored nodes.

**Cost.** An ignored node can go on causing signature checks, within its time budget in the transport. Not measured.
