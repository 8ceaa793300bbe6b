# One member's costly proposals blocked `ballots list`

**Found by** a model-run test of the [rules' budget](rules-without-a-budget.md). After 120 costly proposals of one member, the operator's listing answered 503 for 40 s, also for another member's proposal.

**Cause.** A listing is refused while the rules have not judged one of its positions, which used to last for milliseconds. A costly position waits for its member's turn.

**Fix.** The listing omits such positions, and its count includes them. They appear once the rules leave them to people. Listing them with a new value of `awaiting` was not built, since clients enumerate those values.

**Test.** `CostlyRulesTest.theOperatorListsAnotherMembersProposalWhileCostlyOnesWait`.
