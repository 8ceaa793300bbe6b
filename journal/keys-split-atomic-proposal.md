# One faulty node made `keys` show part of an atomic proposal

**Found by** an independent model-run test of [the confirmation of lists](unproved-lists.md).

**Symptom.** Atomic proposals kept setting two keys to one value. One of three URLs mixed the rows of two true answers, and `keys` printed two different values.

**Cause.** Any recent entry confirmed a row by itself, and the result could take rows from both pages. A schedule could likewise omit a recent version, or hold a cancelled one.

**Fix.** The result is one node's page. If the pages differ, both must have been requested after the first head, so that the client knows each entry between them.
The page must reflect every such entry up to its highest ledger index, and no entry may be in force for one key and pending for another. Each schedule must reflect the entries up to its own highest index.

**Tests.** `listsNoPartOfAnAtomicProposal` and `listsNoScheduleThatOmitsARecentVersion` of `ConfirmedListsTest` failed without the fix.

**Cost.** Keys that change between all answers take at least four answers, where three could suffice. Not measured.
