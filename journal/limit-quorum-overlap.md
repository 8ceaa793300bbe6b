# An overlap of two quorums need not hold more honest than faulty weight

**Found by** an independent model-run review of the promises. The default quorum guarantees only that some honest weight is in each overlap.

**Why no default can have both.** Let the total weight be 1, the quorum `q` and the faulty weight `f`. Two quorums can share as little as `2q - 1`,
with all faulty weight inside. An honest majority there needs `2q - 1 - f > f`, so `q > 1/2 + f`. Committing while `f` has crashed needs
`q <= 1 - f`. Both hold only for `f < 1/4`, and the fault bound is a third. Quorums that are not thresholds do no better: split the nodes into four parts
of under a third each, which is possible if no node has over 11%. The nodes without part A must contain a quorum, and so must those without part B. The two share only nodes of C and D, and
whichever of these parts has at least as much weight in the overlap can be the faulty one.

**Result.** No change. One honest node in the overlap already excludes conflicting certificates, because it signs only one of them.
`commit_quorum_percent` of 84 gives the honest majority.

**Cost of that option.** The ledger stops once more than 16% of the weight is down. Only the genesis sets it.

An independent model-run review checked this argument, and its corrections are included.
