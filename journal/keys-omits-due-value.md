# `keys` omitted a value that came into force during the command

**Found by** an independent model-run test of clients, in 2 of 2 runs without a fault.

**Symptom.** A key had 10 in force, 20 from time T and 30 from next year. Across T, `keys` printed 10 and 30, and no 20. A concurrent commit mixed two states too.

**Cause.** The command joined a page of keys with a later answer for their schedules. The explorer did the same.

**Fix.** Both now show the schedule as of the page. If the later answer ends with another version, or starts after a gap, the missing versions come from the key's history,
whose values and times never change. Reading the page a second time was rejected without a run: it need not end on a busy key, and two nodes' clocks differ.

**Tests.** `keepsAValueThatComesIntoForceBeforeTheSchedulesAreRead` and `ignoresACommitBetweenTheKeysAndTheirSchedules` in `ConfirmedListsTest`, and
"keeps a value that comes into force before the schedules are read" of the explorer, failed without the fix.
`listsNoScheduleThatOmitsARecentVersion` expected the mixed row from `keys`. It now expects the same schedule from `getSchedules`.

**Cost.** One more query for each such key; [at first](corrected-table-times-out.md) also for each whose first scheduled version follows a cancelled one. After over 100 missing versions, its row has `may_have_others`. Not measured.
