# Rows that readmit nodes hid a dominant member

**Found by** an independent model-run test of the check for a dominant member.

**Symptom.** A file removed two nodes and added each again. Without both, one member held 160 of 460. The dry run exited with 0, and `propose` gave no warning.

**Cause.** The check applies the rows that do not lower a member's share, alone or in order. A readmission does nothing alone, so it was always applied.

**Fix.** The check also tries that selection without the rows that do nothing alone and lower the share in order, and the snapshot after each row. It does not try every subset.

**Test.** `GovernanceCommandsTest.warnsOfADominantMemberIfLaterRowsReadmitRemovedNodes`.

**Cost.** The command applies the selected rows once more.

## The forecast of a row

The dry run applies rows in file order. `propose` orders only the rows of one key, so it sends both removals at once, and the ledger can supersede one that the dry run called `valid`.
The dry run also keeps the node's verdict on each key's first row alone. An independent model-run test of the commands added a fifth node and removed another in one file:
the removal was `would_be_superseded`, and then passed.
Sending governance rows one at a time was not built: each would wait for the manual votes on its predecessor.

**Fix.** `propose` and its dry run refuse such a file without `--atomic`. `GovernanceOrder` applies each key's rows alone with the ledger's own code, and compares the verdicts with four orders:
the file's, its reverse, and by ascending and descending total weight. The last three interleave the keys, as a real run does. File order and its reverse alone would miss `-3 +3 -4 +4`.
All orders are exponentially many. Refusing every file with two governance keys would be complete, but refuses independent bans and charter changes.

**Every order.** Four orders missed two additions that conflict only if they pass before two other rows, which come first by line and by weight in both directions. The selections for a dominant member
missed the case in which only the first row of each key passes. Both checks now visit every combination of the keys' progress. That suffices: while each row has the effect that it has alone, a combination has one snapshot.
Eight keys have 256 combinations and need 1,024 applications. `propose` refuses a file with more, instead of sampling it. The three cases of `GovernanceOrderTest` failed before.

**Limit.** `sign` has no snapshot to check against, and gives no forecast. Above 256 combinations, the warning of `submit` only samples.

**Test.** `GovernanceCommandsTest.refusesRowsThatAreValidOnlyInFileOrder` and `refusesARowThatNeedsARowOfAnotherKey`.
