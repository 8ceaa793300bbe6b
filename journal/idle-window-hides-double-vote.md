# An idle window hid a double vote

**Found by** a model-run test of the guards, on four real nodes. A faulty node with 32% of the weight waited until the cluster idled in a window that drew it as all three
receivers of forwarded votes. It then sent two conflicting votes to two nodes. No offense was entered, also under later load.

**Cause.** The window alone draws the receivers, and an idle cluster keeps its window, so all repeats went to the offender.

| Option | Result |
| --- | --- |
| Exclude the signer from the draw | Rejected on paper: its accomplices remain. |
| Draw by the repeat's number | Rejected on paper: the draw stays public, so the offender waits longer, and receivers would have to accept any role. |
| Stop once a broadcast of the vote arrives | Rejected on paper: a faulty receiver can answer only the holder. |
| **The holder sends a repeat to all nodes** | Chosen. |

**Fix.** A repeat goes to all nodes if the window has not changed, or if the chain contradicts the vote's block. Overload causes nullify votes and late votes, whose repeats
go to the three nodes of a new window as before. A stall stops the retention clock, and its repeats are not broadcast either.

**Cost.** At most three broadcasts per held vote, and one in 2 s for nullify votes. A receiver verifies such a vote only if it conflicts. The proof follows the first repeat, after 10 s.

**Test.** `EmbeddedSignatureTest.votesMeetInAnIdleWindowWhoseDrawnNodesPassNothingOn`, which failed before.
