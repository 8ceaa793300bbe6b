package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.SimulatedKeys;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RetiredKeyEvidenceTest extends OffenseTest {
  private static final int NODE_INDEX = 6;

  @ParameterizedTest(name = "{0}")
  @EnumSource(names = {"DOUBLE_NOTARIZE", "CONFLICTING_BALLOTS"})
  void aLeakedRetiredKeyYieldsOnlyAConflict(OffenseKind kind) {
    start(createOptions(1, 7));
    Digest openingHash = passProposal();
    Evidence forged =
        kind == OffenseKind.DOUBLE_NOTARIZE
            ? Evidence.create(0, signVote(), signVote())
            : new Evidence.OfRecords(
                1,
                NODE_INDEX,
                0,
                new EpochRecord(0, signRecord(NODE_INDEX, openingHash, "y").record()),
                new EpochRecord(0, signRecord(NODE_INDEX, openingHash, "n").record()),
                Optional.empty());
    SimulatedNode retired = cluster.getNode(NODE_INDEX);
    SimulatedNode successor =
        cluster.addNode(
            retired.getId(),
            SimulatedKeys.derive(cluster.getScheme(), "successor"),
            Behavior.HONEST);
    assertOutcome(Outcome.PASSED, client.submitNode(successor, 10, LIFETIME));
    runUntilEpoch(1);
    advanceSeconds(1);
    retired.crash();

    cluster
        .getNode(0)
        .execute(replica -> assertEquals(Optional.empty(), replica.submitEvidence(forged)));
    advanceSeconds(10);

    assertEquals(List.of(), listOffenseKinds());
    assertEquals(List.of(Entry.Conflict.Cause.RETIRED_KEY), listConflictCauses());
  }

  private SignedClaim signVote() {
    Adversary adversary = new Adversary(cluster.getNode(NODE_INDEX).getProcess());
    Message.Vote vote =
        adversary.signVote(new Statement(VoteKind.NOTARIZE, 1, adversary.drawDigest()));
    return new SignedClaim.OfVote(
        vote.statement(),
        new Attestation.Aggregate(
            NodeSet.of(7, IntStream.of(NODE_INDEX)),
            adversary.aggregate(List.of(vote.signature()))));
  }
}
