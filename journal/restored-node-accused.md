# A restored honest node is accused (open)

**Found by** independent model-run tests of histories and of voting. A 2% node voted yes while the leader was paused, was restored from
an image, and then accepted a no. The leader resumed, and the ledger recorded `conflicting_ballots`.

**Cause.** After 6 s a started node makes new choices on earlier batches, although a silent peer may hold a lost ballot.

**Why it is open.** No recovery rule can prevent it while all of these hold:

1. After an ordinary restart, a node votes on open proposals in the same epoch, although one peer stays silent.
2. Two different ballots of one node, proposal and epoch are an offense.
3. A signed ballot can leave for one peer, the leader, before any other peer knows of the choice.

Take a node N with an open proposal, a disk state D without a choice on it, and a leader L that is silent from then on.

| Run | After D |
| --- | --- |
| A | N loses power, starts from D, and its operator votes no. |
| B | The operator votes yes, and by 3 the ballot goes only to L. N is restored to D and started, and the operator votes no. |

N has the same disk in both runs, and every peer but L has the same state. Delays are arbitrary, so the clocks can agree too. N therefore
acts alike in both. By 1 it signs the no in A, so it signs it in B. L then resumes with the yes, and by 2 that is an offense.
The argument assumes that N has no storage outside the image. A separate signer whose journal is not restored is such storage.

A fix must therefore give up one of the three:

| Gives up | Design | Result |
| --- | --- | --- |
| 1 | Wait for the answers of all peers | Built. The simulated accusation is gone, and `restartsWhileAPeerIsDownCostNoVote` fails. |
| 1 | With a silent peer, vote only in a new epoch | Built, with the same two results. All nodes together get three epochs, and then one a day. Without that limit, each restart would void the ballots of the nodes that are down. |
| 2 | A rejoin excuses two ballots of one epoch, or ballots expire | Not built. A faulty node could then sign yes and no without a proof in the ledger. |
| 3 | A quorum stores each choice before it is signed | Not built. It keeps every promise. |

The last design is a new protocol phase. Each ballot set of each node would need a round trip to a commit quorum, and a sync at each
receiver. Those nodes would keep the choices until the deadlines, and a restarted node would have to order its own unconfirmed ones.
Applying it to manual votes alone would leave the bug for a webhook, a changed policy file or a rule that reads the ledger.

**Independent check.** A model-run review accepted the argument, and named two designs that the table lacks. Neither was tried, and both change the peer protocol.
Nodes with over a third of the weight could store a choice, in place of a quorum. Or each start could number its ballots, which also changes the signed bytes and gives up 2.
So the bug is not shown to have no fix.

**What changed.** Across epochs and in late records, a committed rejoin excuses a changed choice. A node that resumed had none, so it now commits one
before it makes a new choice on an earlier batch or signs a late record. That costs one block and one leader change, and only when such a choice is due.

**Tests.** `RestoredVoterTest` shows the accusation as a known issue, that five restarts cost no vote, and the rejoin before a new choice.
The case still fails on real processes.

## Under rules version 4

Fixed. The restored node commits a fence before it votes. The silent peer's record then yields a conflict entry that names the fence, and no offense. Test: `RestoredVoterTest.aRestoredNodeIsNotAccusedIfOnlyASilentPeerHoldsItsBallot`. Five such restores on real processes left no offense either.
