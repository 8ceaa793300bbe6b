# A table that the last release took was refused

**Found by** an independent model-run test of clients, as a lead.

**Symptom.** `dispatch_rule,a,40,3,Higher demand` under `type,key,value,expected_version,rationale` was refused, and the changelog had no upgrade step.

**Cause.** The [fix for `2,1`](misread-tables.md) refused a table if each row had two integers in those columns, whatever followed them.

**Fix.** In a split row the next cell would be the version. A row in which it cannot be one proves the layout. If that cell is absent or empty in all rows, the
bytes are those of the earlier bug, so the file stays refused, and the changelog has the step: swap the two columns.

**Test.** `ProposalFileTest.readsAnIntegerValueAndVersionThatCannotBeOneNumber`. Three cases failed without the fix, and one covers the upgrade step.

**Still open.** A row that has both a split number and an omitted version cell before its text is misread, as in the last release (`knownIssueASplitNumberFillsAnOmittedVersionCell`).
Its bytes are those of the valid row above, so refusing one refuses the other. It passes only if the key has exactly that version.
