# A backlog of atomic or membership proposals halted the ledger

**Found by** independent model-run tests of the ledger and of answers. A needed node returned to 600 proposals of 2,048 changes, and all
nodes ran out of memory. With 60 proposals of 150 `add_node` changes, nothing was decided any more.

**Cause.** The backlog throttle counted ballots, whatever their proposals cost. One block decided the whole backlog and outlasted its view.

**Fix.** `BallotLimits.getExtraWork` charges changes, pairings and snapshot rebuilds. Signers split their sets by it, and a leader refuses
the ballots, aggregates included, that would decide too much.

**Tests.** `BallotLoadTest.aBacklogIsSpreadOverBlocksByTheWorkOfItsDecisions` and `Version3RulesTest`; `LegacyTermsTest` for the first start.

**Cost.** Such a backlog takes more sets and blocks; throughput was not measured. The stored terms of a batch gain the numbers of changes,
so the first start reads the opening block of each open batch again. From rules version 3 on, such a block is invalid; before it, a faulty
leader can still build one.

**Rerun.** In the `add_node` case, the 150 new nodes would give one member 45%, so its proposals now [wait for the operators](dominant-member.md). With node weights of
10,000 in place of 100, and nothing else changed, all 60 are decided.

Without the charge for membership changes, the `membership_change` case of the `BallotLoadTest` above fails, with 12 decisions in one block.
