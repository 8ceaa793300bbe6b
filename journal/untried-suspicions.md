# Suspicions that are not settled

Model-run tests and reviews of the fixes for 0.3.0 named these. A row that names no run comes from reading the code.

| Area | Suspicion |
| --- | --- |
| Manual votes | A request on 1,000 large proposals took 5.5 s in one run, so one that is sent 5 s before their deadline can miss it. |
| Clients | A concurrent commit makes `history` of a ban or membership key show its last row as `replaced`. |

## Under rules version 4

Both come from reading the code, and neither was reproduced.

| Area | Suspicion |
| --- | --- |
| Governance keys | With a trusted head of epoch T, both verifiers take the size and the time of the head that closed epoch T-1 from that epoch's keys. A quorum of those retired keys could change whether a governance key reads as `overridden`. Ordinary values are not affected. |
| Receipts | One voter can spread its ballots so that a receipt reads every block that voted on its page. |
