# A stall stored blocks until the heap was full

**Found by** independent model-run tests of restarts and of scale, after [block-memory.md](block-memory.md) had predicted it. With one node down and
one wrong clock, windows ended and nothing committed. Each leader proposed the same inputs, each copy stayed, and a node with 72 MB exited in 9 minutes.

**Cause.** A node must keep a block that it has voted for until a commit, and nothing limited the number of such blocks.

**Fix.** More than 8 windows after the last finalization, leaders propose and voters store only blocks without inputs. The first of those
that becomes final frees the rest. The rule follows from certificates, so a faulty leader cannot fill one node's budget and not another's.
Reading old bodies from disk was not built, since the disk would still fill.

**Test.** `ClockRuleTest.aStallStoresTheProposalsABoundedNumberOfTimes`. Without the fix, the stored inputs grew from 44 to 72.

**Real processes**, one run. No node exited in 10 minutes. The block log levelled off at 2.15 MB, and then grew by about 2.5 kB a minute.
The control was not run.

**Cost.** A long stall ends with one more block. Not measured. No format changes. Each stalled window still adds an empty block and a certificate.
