# Suspicions that are not settled

Model-run tests and reviews of the fixes for 0.3.0 named these. A row that names no run comes from reading the code.

| Area | Suspicion |
| --- | --- |
| Manual votes | A request on 1,000 large proposals took 5.5 s in one run, so one that is sent 5 s before their deadline can miss it. |

## Under rules version 4

This comes from reading the code, and was not reproduced.

| Area | Suspicion |
| --- | --- |
| Receipts | One voter can spread its ballots so that a receipt reads every block that voted on its page. |
