# Suspicions of earlier reviews

Model-run tests and reviews of the fixes for 0.3.0 named these. Both are confirmed.

| Suspicion | Result |
| --- | --- |
| A manual request on 1,000 large proposals can miss a deadline that is 5 s away | It took 2.9 s, and [now takes 0.4 s without a board](rules-without-a-budget.md#what-the-first-budget-missed) |
| One voter can spread its ballots so that a receipt reads every block that voted on its page | [Fixed](spread-ballots.md) |
