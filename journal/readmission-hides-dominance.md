# Rows that readmit nodes hid a dominant member (partly open)

**Found by** an independent model-run test of the check for a dominant member.

**Symptom.** A file removed two nodes and added each again. Without both, one member held 160 of 460. The dry run exited with 0, and `propose` gave no warning.

**Cause.** The check applies the rows that do not lower a member's share, alone or in order. A readmission does nothing alone, so it was always applied.

**Fix.** The check also tries that selection without the rows that do nothing alone and lower the share in order, and the snapshot after each row. It does not try every subset.

**Test.** `GovernanceCommandsTest.warnsOfADominantMemberIfLaterRowsReadmitRemovedNodes`.

**Cost.** The command applies the selected rows once more.

## Open: the forecast of a row

The dry run applies rows in file order. `propose` orders only the rows of one key, so it sends both removals at once, and the ledger can supersede one that the dry run called `valid`.
The dry run also keeps the node's verdict on each key's first row alone. An independent model-run test of the commands added a fifth node and removed another in one file:
the removal was `would_be_superseded`, and then passed.
Sending governance rows one at a time was not built: each would wait for the manual votes on its predecessor. Propose such rows in separate runs.

**Test.** `GovernanceCommandsTest.knownIssueADryRunAssumesTheFileOrderOfDifferentKeys` and `knownIssueADryRunIgnoresAnEarlierRowThatMakesABanValid`.
