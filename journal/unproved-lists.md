# One node forged `keys`, and hid open proposals

**Found by** a model-run review of the manual.

**Symptom.** With a faulty first URL and two honest ones, `keys` printed a forged value or schedule or omitted a key, and `list --open` omitted a proposal
or showed a withdrawn one. Each exited with 0.

**Cause.** These lists have no proof, and the client took the first answer.

**Fix.** Two nodes' pages must agree row by row, in the range that both cover. Honest nodes differ while the ledger is busy, so after the first difference
`RecentChanges` reads a confirmed head, and after each further one the proved entries since that head. Only such an entry, or an opening after that head,
excuses a difference. The opening height comes from a new `cursor` of each open proposal. A node sends it only on request, since released clients refuse unknown fields.

Rejected without a run: equal pages, which [broke the dry run](dry-run-on-changing-key.md); the union of two open lists, which keeps decided proposals;
and their intersection, which is empty under load.

**Tests.** In `ConfirmedListsTest`, all eleven cases of `listsLikeAnHonestNode` and `failsIfOnlyTwoNodesAnswerAndContradictEachOther` failed without the fix.
Three further tests commit a change between all answers. The first version of the fix returned the second node's whole page if the merged page equaled neither;
`ReportsTest` failed with it. It also took a `next_cursor` of 2^53, so that `list --open` exited with 2; an independent model-run test found that, and a twelfth case failed with it.

**Cost.** With several URLs, each page takes a second request, and under load also heads and the new entries. `propose` reads schedules for its warning, so it
waits up to 5 s if its only other node is paused. With two URLs, a faulty node can make these lists `unavailable`. Not measured.
