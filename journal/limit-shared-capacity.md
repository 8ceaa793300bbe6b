# Faulty members and signers can use up shared capacity

**Found by** an independent model-run review of the code. Neither point was run on real nodes.

**Open batches.** Two members can fill the shared part, which leaves every other pair of a member and a type its reserve: 33 batches with 140 members. Batches bound the
state's memory, and an open proposal is never evicted. The guarantees of all 980 pairs must therefore fit in the total at once, and 33 is already two-thirds of an equal
split of it. A lower limit per member would only raise the number of members that it takes, and light members can be most of them. It would also refuse an
honest member's backlog. No member is blocked: the reserve admits more as its proposals are decided or withdrawn, and holds 1,020 proposals if they are submitted together.

**Batch spacing.** Faulty signers can split their ballots into many leaves, and so raise the time between batches. Honest members with slow webhooks send the same
leaves, and each costs every node the same work, so ignoring them would overload the cluster. The effect is capped at 150 ms between batches and 704 proposals in one. Rules version 4 has no leaves, and no spacing of batches: every block opens the proposals that wait.

**Frequent boundaries** no longer starve the oldest proposals; see [backlog-delays-ballots-after-boundary.md](backlog-delays-ballots-after-boundary.md).

**Result.** No change. `QuotaTest.knownIssueTwoMembersLimitAnotherToItsReserveOfBatches` shows the first point on the ledger.
