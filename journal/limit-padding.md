# No bounded store proves every pair of unrecorded ballots

This is an argument, which nobody else has checked yet.

**Statement.** Let the honest nodes together store at most S bits, the ledger and messages in flight included, and let them go on reading a node's ballots.
Then that node can send them two conflicting ballots that leave no proof.

**Argument.** Evidence holds the signature of each ballot. An Ed25519 signer chooses its nonce, so a message has many valid signatures, and without the key nobody can derive one from another.

1. The offender takes N > S opening hashes. For each it makes two signatures of a yes, and sends one, chosen by a secret random bit. No two of these ballots conflict, so nothing accuses it yet.
2. Suppose that a no on any one of the hashes would now lead to evidence. That evidence holds exactly the signature that was sent, and so shows its bit.
3. Running a copy of the honest nodes' state once for each no then yields all N bits, on which the nos do not depend. S bits cannot hold N random ones.

So the evidence for some no cannot be formed. Random eviction does not help: with N far above S, a random no almost always escapes.

**Refusing to read** a signer with a full budget leaves the premise, but proves no more. The offender fills the budget and then sends both ballots, which nobody reads.
Today that order is proved. It also costs liveness. Only a record could free the budget, and honest nodes sign sets that no block records: on an opening that never becomes final, or
just as a batch closes. Their budgets would fill, and their votes would be lost for the rest of the epoch. Recording the padding in blocks only moves the bound to the member's byte quota.

**Not covered.** The argument does not show that the present bounds are the best. They are small: some 80 sets of padding suffice, unless the ballot can still count.
Nor does it cover a ballot whose rival is already in the chain. That needs no storage, only a comparison before its eviction, and is [an open bug](padding-hides-ballot.md).

**Test.** `DurableSignatureTest.knownIssuePaddingAroundAnUnrecordedBallotHidesIt`.
