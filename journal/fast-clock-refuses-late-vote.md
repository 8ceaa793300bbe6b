# A node with a fast clock refused a late vote for good

**Found by** an independent model-run test of operator tools. A node's clock was 2 h ahead, which it reported. It answered `decided` to a
late no an hour before the deadline, so the operator had no reason to repeat the vote.

**Cause.** The deadline was compared with the wall clock even while that was known to be wrong. A slow clock could acknowledge an expired vote.

**Fix.** The request gets 503 if a wrong clock would decide the result. Block time alone still ends a vote. The same run now gets 503,
and `late` after the correction.

**Test.** Seen failing without the fix: `PolicyEngineTest.aWrongClockDecidesNoLateVote`.

**Cost.** A request with a new late vote must be repeated once the clock is right.
