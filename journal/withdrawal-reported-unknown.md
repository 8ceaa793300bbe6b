# A successful withdrawal was reported as unknown

**Found by** one failure of `FaultyNodeTest.listsNoBallotWithForgedContent`. A faulty node forwarded the withdrawal, which took effect before the client asked the next node.

**Cause.** The client turns `not_open` into `unavailable` if another node may hold a copy. `withdraw` looked for the outcome only after `not_open`.

**Fix.** It looks after either.

**Test.** `FaultyNodeTest.reportsTheOutcomeThatPrecededTheSecondCopyOfAWithdrawal`, whose stalled node gave "unknown" without the fix.

**Cost.** None.
