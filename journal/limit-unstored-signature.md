# A signature that no honest node stores cannot be proved

**Found by** an independent model-run review of the promises.

**Why no fix is possible.** Take a run in which a node signs a second, conflicting vote, and gives it only to faulty nodes, or to honest nodes that
lose power before a write or a message with it leaves them. Take the same run without that signature. Afterwards every honest node has the same
state in both. A ledger that shows proof in the first run shows it in the second, which takes a forged signature.

**What could be fixed.** The interval between reading and storing a signature was up to 3.5 s. It is now the running sync and one more, or up to 2 s more under a flood;
see [the erased double ballot](kill-erases-double-ballot.md). Waiting for that sync before using the signature would not close the interval.

This argument does not cover a signature that a node has stored and then drops, [in a flood](limit-padding.md) or [behind later votes](expired-votes.md).

An independent model-run review checked this argument, and its corrections are included.
