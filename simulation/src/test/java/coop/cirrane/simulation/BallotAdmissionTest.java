package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.BlocDissenter;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faulty nodes bring ballots to a block in unusual forms, or by unusual paths. */
class BallotAdmissionTest extends ClusterTest {
  private Adversary adversary;

  @Test
  void validSharesWithAnInvalidSumAreRecordedAsSets() {
    ClusterOptions options =
        new ClusterOptions(1, List.of(1, 1, 1, 900, 900, 900, 900)).useCancellingKeys();
    for (int index = 0; index < 3; index++) {
      options.setBehavior(index, new BlocDissenter());
    }
    start(options);
    // Their replicas would rejoin on seeing ballots that their journals lack, which ends windows.
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                sender.isHonest()
                    || !(message instanceof Message.Submission
                        || message instanceof Message.Escalation));
    rotateLeaderUntil(SimulatedNode::isHonest);
    long nullifiedWindowCount = cluster.getNewestStatus().nullifiedWindowCount();

    assertProposalPasses();
    advanceSeconds(3);
    assertProposalPasses();

    assertEquals(nullifiedWindowCount, cluster.getNewestStatus().nullifiedWindowCount());
    for (int index = 0; index < 3; index++) {
      assertTrue(countRecordedSets(index) > 0, "the chain lacks the set of node " + index);
    }
  }

  private long countRecordedSets(int signerIndex) {
    return cluster.getInvariants().getBlocks().stream()
        .flatMap(block -> block.getBody().ballotSets().stream())
        .filter(set -> set.signerIndex() == signerIndex)
        .count();
  }

  private void startWithFaultyNode(Behavior behavior) {
    start(
        createOptions(1, 7)
            .setBehavior(0, behavior)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES));
    adversary = new Adversary(cluster.getNode(0).getProcess());
  }

  /** Passes a batch of two proposals without a ballot of node 0. */
  private Digest decideBatch() {
    List<SignedProposal> proposals =
        Stream.generate(
                () -> client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME))
            .limit(2)
            .toList();
    cluster.getNode(1).execute(replica -> proposals.forEach(replica::submitProposal));
    assertOutcome(Outcome.PASSED, proposals.getLast());
    return getDecision(proposals.getLast()).openingHash();
  }

  private static Sheet createSheet(Digest openingHash, String choices) {
    return new Sheet(openingHash, TestNetwork.parseChoices(choices));
  }

  private SharedSet signSheets(Sheet... sheets) {
    return Adversary.signSheets(getEpoch().id(), 0, adversary.process().getKeys(), List.of(sheets));
  }

  private void assertOffenseIsProved() {
    cluster.runUntil(
        "the offense is proved", TIMEOUT, () -> !cluster.getInvariants().getOffenses().isEmpty());
    Entry.Offense offense = cluster.getInvariants().getOffenses().getFirst();
    assertEquals(cluster.getNode(0).getId(), offense.nodeId());
    assertEquals(OffenseKind.CONFLICTING_BALLOTS, offense.kind());
  }

  @Test
  void conflictingSharesOfSetsWithInvalidSignaturesAreProved() {
    startWithFaultyNode(SCRIPTED);
    rotateLeaderUntil(SimulatedNode::isHonest);
    Digest openingHash = decideBatch();
    adversary.sendToLeader(
        new Message.Ballots(
            0,
            false,
            Stream.of("yy", "nn")
                .map(
                    choices ->
                        adversary.invalidateSetSignature(
                            signSheets(createSheet(openingHash, choices))))
                .toList()));
    assertOffenseIsProved();
  }

  @ParameterizedTest(name = "secondChoices={0}")
  @ValueSource(strings = {"nn", "n"})
  void conflictingEscalatedSetsAreProved(String secondChoices) {
    startWithFaultyNode(SCRIPTED);
    rotateLeaderUntil(SimulatedNode::isHonest);
    Digest openingHash = decideBatch();
    for (String choices : List.of("y", secondChoices)) {
      BlockBody input =
          BlockBody.ofBallotSets(
              List.of(signSheets(createSheet(openingHash, choices)).set()), List.of());
      adversary.process().transmit(adversary.getPeerIds(), new Message.Escalation(0, input));
      advanceSeconds(2);
    }
    assertOffenseIsProved();
  }

  /** A leaf of three choices does not fit its batch, so it counts for nothing. */
  @ParameterizedTest(name = "first={0}, second={1}")
  @CsvSource({"y, nn", "yy, n", "y, nnn", "yyy, n"})
  void conflictingSetsThatOnlyTheirLeaderReceivedAreProved(
      String firstChoices, String secondChoices) {
    startWithFaultyNode(SCRIPTED);
    rotateLeaderUntil(node -> !node.isHonest());
    Digest openingHash = decideBatch();
    List<BallotSet> sets =
        Stream.of(firstChoices, secondChoices)
            .map(
                choices ->
                    signSheets(createSheet(openingHash, choices), createSheet(decideBatch(), "y"))
                        .set())
            .toList();
    advanceSeconds(1);
    assertTrue(adversary.isLeader());
    Ledger ledger = adversary.process().getLedger();
    LedgerState parent = ledger.getFinalizedState();
    cluster.getNetwork().setFilter((_, receiver, _) -> receiver.isHonest());
    for (BallotSet set : sets) {
      BlockBuilder builder =
          ledger.startBlock(parent, parent.view() + 1, 0, cluster.getWallTimeMs());
      assertTrue(builder.addBallotSet(set));
      ExecutedBlock executed = builder.build();
      adversary
          .process()
          .transmit(adversary.getPeerIds(), adversary.signBlock(executed.block(), List.of()));
      parent = executed.state();
    }
    cluster.runUntil("both sets are recorded", TIMEOUT, () -> countRecordedSets(0) == 2);
    cluster.getNode(0).crash();
    assertOffenseIsProved();
  }
}
