# `history` printed a complete list in which no value was in force

**Found by** an independent model-run test of clients. With one key set four times a second, 5 of 10 commands showed every row as `replaced`.

**Cause.** The command reads the entries, and then their statuses, which reflected the versions that passed in between.

**Fix.** If the newest listed version has a successor, the command reads that entry, and computes the statuses as of just before it, with the node's rule.
Repeating the requests was not built: it need never end on a busy key.

**Test.** The four cases of `RequestSequenceTest.historyIgnoresACommitBetweenItsEntriesAndTheirStatuses` failed without the fix.

**Cost.** One more request in that case.

**Limit.** Each page of a longer list has its own time. A weight or charter key keeps the node's later status, because other keys can override it.

## Under rules version 4

The statuses are computed from the proved versions, downward from the highest one under the first head. Later pages only add lower versions, which never change. A governance key is compared with the
snapshot of that head. The correction above is gone. `ProvedReadCommandsTest.aHistoryHasTheStatusesOfItsFirstHead` commits a change after each answer, for a history of two pages and for a weight.
