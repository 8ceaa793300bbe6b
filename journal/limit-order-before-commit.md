# A faulty leader orders open proposals, and can omit a late yes

**Found by** an independent model-run review of the promises.

**`received` is no commit.** It is the answer of one node, which may be faulty or crash for good, so no storage on that node can make it binding.
An answer that survives the fault bound needs other nodes, and the receipt is that answer.

**The order of two open proposals.** Nodes cannot observe which of two proposals was submitted first: delays can give every node the same
arrivals for either order. So no protocol guarantees the order of submission. A proposer states the order with `expected_version`, or waits for the first receipt.

**A late yes.** It arrives after the outcome and cannot change it. Escalating it like a late no is possible, and was not tried: nearly every
decision has late yes ballots, so they would all enter the mechanism that replaces leaders.

**Result.** No change.
