# With two URLs, a crash between two answers makes a list time out

**Found by** an independent model-run test of clients, in 1 of 211 commands under random kills, and then in 2 of 2 timed runs.

**Symptom.** Two honest nodes gave different pages of keys, because of a commit between them. One was killed before it answered again, and `keys` exited with 3 after its timeout. A repeat works.

**Cause.** A node's answer still counts after its connection fails. The manual said both that a contradiction ends in `unavailable` and that the only reachable node is believed.

**Decision.** The behavior stays, and the manual now says which rule applies. The client cannot tell this run from one in which the survivor lies and the honest node has crashed.
Dropping the earlier answer would turn "unknown" into a wrong list there. The first pages precede the head that the client reads, so no entry can explain their difference.

**Test.** `ConfirmedListsTest.failsIfOnlyTwoNodesAnswerAndContradictEachOther` holds the rule, without the crash.
