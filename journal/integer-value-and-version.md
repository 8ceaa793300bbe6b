# A table that the last release took was refused

**Found by** an independent model-run test of clients, as a lead.

**Symptom.** `dispatch_rule,a,40,3,Higher demand` under `type,key,value,expected_version,rationale` was refused, and the changelog had no upgrade step.

**Cause.** The [fix for `2,1`](misread-tables.md) refused a table if each row had two integers in those columns, whatever followed them.

**Fix.** In a split row the next cell would be the version. A row in which it cannot be one proves the layout. If that cell is absent or empty in all rows, the
bytes are those of the earlier bug, so the file stays refused, and the changelog has the step: swap the two columns.

**Test.** `ProposalFileTest.readsAnIntegerValueAndVersionThatCannotBeOneNumber`. Three cases failed without the fix, and one covers the upgrade step.

## The layout is now refused

That fix left a row misread that has both a split number and an omitted version cell: `2,15,Higher costs` was signed as 2 at version 15. Its bytes are those of the valid row above,
so no rule can accept one and refuse the other. A signature is worth more than the convenience, so an integer `value` directly before digits in `expected_version` is now always refused
in a comma-separated table. Semicolons, another column between the two, or the opposite order remain. The opposite order is safe, because `value` cannot be omitted; a first attempt refused it too.

**Test.** `ProposalFileTest.refusesAnIntegerValueDirectlyBeforeAVersion`.
