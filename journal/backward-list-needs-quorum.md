# A backward list from an index failed without a quorum

**Found by** an independent model-run test of the client fixes. With two of four nodes stopped, `list --newest-first --from 10` exited with 3. A regression of `2d55a769`.

**Cause.** The client bounded the range by the head, and a head needs the read barrier.

**Fix.** It first asks for the newest entry of the range, whose proof shows that the range exists. It reads the head only if there is no such entry.

**Test.** `FaultyNodeTest.listsBackwardFromAnIndexWithoutAQuorum`, which failed without the fix.

**Cost.** One small request for the first such page.
