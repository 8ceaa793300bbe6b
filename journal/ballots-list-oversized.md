# One atomic proposal made `ballots list` fail

Found by an independent model-run test of voting. A proposal on 2,048 keys with values of 16 KiB made a response above the limit on unsent bytes,
so the operator got neither a page nor a cursor.

**Cause.** The page's size was tested only before an item, and counted neither escapes nor `cancels`.

**Fix.** A page counts each item's JSON, with its cancelled values, before it takes the item. An item holds 2 MiB of current and cancelled
values, and marks the rest as omitted. A dry run already had such a bound.

**Test.** Seen failing without the fix: `PolicyEngineTest.pageOfProposalsOnLargeValuesStaysWithinItsLimit`.

**Cost.** Each item is serialized once more. The omitted values are still read. Not measured.
