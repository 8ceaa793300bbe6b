package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.SimulatedKeys;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RetiredKeyEvidenceTest extends ClusterTest {
  private static final int NODE_INDEX = 6;

  @Test
  @Tag("known-issue")
  void knownIssueALeakedRetiredKeyGetsItsNodeAccused() {
    start(createOptions(1, 7));
    EpochId retiredEpochId = getEpoch().id();
    SimulatedNode retired = cluster.getNode(NODE_INDEX);
    SimulatedNode successor =
        cluster.addNode(
            retired.getId(),
            SimulatedKeys.derive(cluster.getScheme(), "successor"),
            Behavior.HONEST);
    assertOutcome(Outcome.PASSED, client.submitNode(successor, 10, LIFETIME));
    runUntilEpoch(1);
    retired.crash();
    Evidence forged =
        Evidence.create(
            0, signClaim(retired, retiredEpochId, "y"), signClaim(retired, retiredEpochId, "n"));

    cluster
        .getNode(0)
        .execute(replica -> assertEquals(Optional.empty(), replica.submitEvidence(forged)));

    String message =
        assertThrows(
                AssertionError.class,
                () -> advanceSeconds(10),
                "once this bug is fixed, expect no offense")
            .getMessage();
    assertTrue(
        message.startsWith("FALSE_ACCUSATION") && message.contains(retired.getId()), message);
  }

  private static SignedClaim signClaim(SimulatedNode signer, EpochId epochId, String choices) {
    List<BallotLeaf> leaves =
        List.of(new BallotLeaf(Digest.ZERO, SparseChoices.of(TestNetwork.parseChoices(choices))));
    byte[] signedBytes = BallotSet.toSignedBytes(epochId, leaves);
    return SignedClaim.OfLeaf.fromSet(
        new BallotSet(NODE_INDEX, leaves, signer.getKeys().ed25519().sign(signedBytes)), 0);
  }
}
