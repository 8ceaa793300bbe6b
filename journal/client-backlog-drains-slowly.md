# A client resent its backlog at a tenth of its load

**Found by** `bin/faults run --seed 101 random` at `a3b729a1`, on a loaded machine. After the last fault, about 1,000 proposals got their receipts at
8 per second. The run failed after two minutes, while new proposals took 200 to 300 ms.

**Cause.** A retry after `overloaded` earns further retries only if its receipt is prompt, compared with the least latency that the client has seen. That minimum
included resent proposals that were already decided, which a node answers at once. The history does not hold the client's state, so this is inferred: the
rate was the budget's tenth, although about half of the receipts were prompt against the fastest real decision.

**Fix.** Only a proposal that was sent once gives a sample for the least latency.

**Test.** `ResendBudgetTest.theImmediateReceiptOfASecondCopyDoesNotSlowABacklog`, which failed without the fix.

**Cost.** None known.
