# Two wrong forecasts of a dry run

**Found by** model-run tests of recorded histories and of the clients.

**The next block's weight.** At 15 of 101 boundaries, a dry run at the height before one paired a key's version with the next version's weight. The node took the boundary's whole transition as pending,
although that also holds the changes of the boundary block itself. It now applies the passed entries of that one height again. Answering 503 would fail `propose --dry-run` whenever it races a boundary.
The cost is one block's entries, only at such a height. `PastReadsTest.restoresThePendingChangesOfEachEarlierHeight` compares every height with the state that it had.

**The limit of 400 scheduled versions.** 480 rows of one key were all `valid`, and the real run superseded the 401st. Only the ledger's editor knew the limit. The command now counts too.
A page of schedules has at most 100 versions, so it reads the key's proved history if the rows could reach the limit. `ScheduleCommandsTest.aDryRunAppliesTheLimitOfScheduledVersions` shows both.
The HTTP route at first still ignored the limit, since counting at an earlier height would read up to 400 entries for each of 2,048 keys, for an anonymous request.
It now asks the latest map of values, with the ledger's own code, and only for a key that has 400 versions and a scheduled one. If such a key has changed since the height, the answer is 503.
`theDryRunRouteAppliesTheLimitOfScheduledVersions` replaces the test that showed the missing reason.

## A suspicion that was refuted

A concurrent commit was thought to make `history` of a ban show its last row as `replaced`. All its proofs are under one header. `RequestSequenceTest.theHistoryOfABanIgnoresACommitBetweenItsRequests` starts an epoch before each request, and passes without a change.
