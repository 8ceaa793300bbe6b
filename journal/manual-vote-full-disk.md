# A manual vote was acknowledged after its write had failed

Found by an independent model-run test of storage. On a full disk, `ballots vote` printed `accepted` for a vote that was neither stored nor cast.

**Cause.** The failed write left its row in the memtable and only failed the request. The retry found the row.

**Fix.** A failed read or write of a manual vote stops the node, and after a failed write the store returns no choice.

**Test.** Seen failing without the fix: `PolicyEngineTest.repeatDoesNotAcknowledgeTheRowOfAFailedWrite` and `failedWriteCastsNoBallot`.

**Cost.** The node stops where it kept running.
