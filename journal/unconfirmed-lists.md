# Lists that rest on one node, and the order in a file's dry run

**Found by** a model-run review of the manual.

| Suspicion | Result |
| --- | --- |
| A faulty node omits rows of a filtered list or of `history` | Fixed by [a second node's page](one-node-believed.md), and by [required progress](short-pages.md). |
| A faulty node alters `keys`, or omits an open proposal | Fixed by [a comparison of rows](unproved-lists.md). |
| A file's outcome differs from its dry run | A limit, by argument and without a run. Rows on different keys are separate proposals, and pass in the order in which their votes arrive. If a ban passes before an earlier row's weight of that node, the weight is `superseded`. No forecast knows that order. `--atomic` applies the rows in file order. |
