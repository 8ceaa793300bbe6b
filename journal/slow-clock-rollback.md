# A slow clock turned off the rollback check, and the ledger forked

**Found by** independent model-run tests of restarts and of failures that other systems have reported. A node was restored from a
snapshot with the clock of that snapshot. It resumed although answers and blocks held its lost votes. With a faulty quarter, two verified
receipts got one ledger index. Without a faulty node, it signed conflicting votes or ballots and was accused.

**Cause.** `JournalAudit` stopped comparing one window after the first block whose time was 4 s past the process's start time. With a slow
clock that was an old block, replayed before the lost signatures.

**Fix.** The audit reads no clock. It ends one window after a finalization that covers a rejoin nonce of the running process. A node that
resumed without such a commit keeps comparing. It remembers its own signatures for the last 4,096 views in which it signed, and older views
leave the audit, since it can sign no vote there any more.

| Other option, not built | Verdict |
| --- | --- |
| End at a finalization that holds this node's signature | An earlier process can have made the same signature. |
| End at the first commit after the resume | It can be a replayed block too. |

**Tests.** `JournalAuditTest.aBlockTimeAfterTheStartTimeDoesNotEndTheAudit` and `theAuditContinuesInAnEpochThatAnEarlierProcessMayHaveEntered`
failed without the fix. Three older tests had required that a block's time ends the audit, and now require the nonce.

The simulator had never given a restored node a wrong clock. `RestoredClockTest` does, and on the unfixed code it reports
`CONFLICTING_SIGNATURES`, or `FORK` when that node is exempt from the signing check. Thirty random runs with clock steps did not find it.

The planted fault that carries tallies across an epoch now makes the audit stop the nodes first. Its test therefore disables that
comparison too, and expects the same violation as before.

**Real processes**, one run each: the fork, the conflicting votes and the conflicting ballot are gone, and the controls pass.

**Cost.** A node that resumed, as all do at the first start, keeps a map entry per vote, compares each block's ballots, queries all nodes once
per epoch and the silent ones every 5 s. Not measured. No format changes, and a restart waits no longer than before.
