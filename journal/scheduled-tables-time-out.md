# Scheduled atomic tables made `propose` and `keys` time out

**Found by** an independent model-run test of clients. After 12 scheduled tables of 2,000 keys, `propose` was silent for over 80 s, submitted, and at once reported
an unknown result. After 47, `keys` got no answer.

**Causes.**

- For each key, the node loaded the block of each later atomic proposal again, since the block cache holds few of them, and decoded all its changes twice or more.
- The check for cancelled values had a timeout per request, but no total one, so it left no time for the submission.

**Fix.** The search for an undated version skips dated ones by their index rows. `Proposal` finds one change, and its effective time, without decoding the others.
`DecisionCache` keeps decisions of 16 or more changes. The check ends after half of the timeout per proposal, prints what it has found, and counts the unchecked keys.

**Tests.** Both failed without the fix: `ScheduledTablesTest`, in which one schedule allocated 50 MB, and
`ScheduleCommandsTest.submitsAndWarnsIfTheSchedulesTakeLongerThanTheTimeout`. In one rerun with real processes, at a load average near 55 on 32 cores, `propose` took 5 s with a complete check, and `keys` 1 s.

**Cost.** Up to about 24 MiB of heap. Without a quorum, the check delays a submission by up to half of a short timeout, instead of a quarter, and by at most [7 s](paused-node-skips-warning.md).

**Still open.** The index cannot tell which keys an atomic proposal sets. If the other atomic proposals since a scheduled key's value in force exceed the cache, which holds
about 140 of the largest, each key loads them again. Behind 260 tables, one key's schedule allocated 263 MB (`ScheduledTablesTest.knownIssueEachKeyLoadsTheTablesThatExceedTheCache`).
A larger or denser cache only moves that bound. A fix needs index rows per key for atomic proposals, also for stored ones, and was not built.

## Under rules version 4

A key's leaf in the [map of values](value-map.md) holds its scheduled versions, so `keys` and the schedules read no entry. `ValueReaderTest.keysAndSchedulesOfLargeTablesNeedNoEntry` reads them from an archive that refuses every entry.
Only a key that was scheduled before the upgrade, and whose first such version has not started, still needs its history.
