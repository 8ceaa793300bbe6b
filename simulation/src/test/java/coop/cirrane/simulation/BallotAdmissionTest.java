package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.BlocDissenter;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faulty nodes bring ballots to a block in unusual forms, or by unusual paths. */
class BallotAdmissionTest extends ClusterTest {
  private Adversary adversary;

  @Test
  void validBlsSignaturesWithAnInvalidSumAreRecordedSingly() {
    ClusterOptions options =
        new ClusterOptions(1, List.of(1, 1, 1, 900, 900, 900, 900)).useCancellingKeys();
    for (int index = 0; index < 3; index++) {
      options.setBehavior(index, new BlocDissenter());
    }
    start(options);

    rotateLeaderUntil(SimulatedNode::isHonest);
    long nullifiedWindowCount = cluster.getNewestStatus().nullifiedWindowCount();

    assertProposalPasses();
    advanceSeconds(3);
    assertProposalPasses();

    assertEquals(nullifiedWindowCount, cluster.getNewestStatus().nullifiedWindowCount());
    for (int index = 0; index < 3; index++) {
      assertTrue(countSingleRecords(index) > 0, "the chain lacks the record of node " + index);
    }
  }

  private long countSingleRecords(int voterNumber) {
    return listInputs(RangeRecord.class, 0).stream()
        .filter(
            record ->
                record.attestation() instanceof VoterAttestation.Single single
                    && single.voterNumber() == voterNumber)
        .count();
  }

  private void startWithFaultyNode(Behavior behavior) {
    start(
        createOptions(1, 7)
            .setBehavior(0, behavior)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES));
    adversary = new Adversary(cluster.getNode(0).getProcess());
  }

  /** Passes a page of two proposals without a ballot of node 0. */
  private SignedProposal decidePage() {
    List<SignedProposal> proposals =
        Stream.generate(
                () -> client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME))
            .limit(2)
            .toList();
    cluster.getNode(1).execute(replica -> proposals.forEach(replica::submitProposal));
    assertOutcome(Outcome.PASSED, proposals.getLast());
    advanceSeconds(1);
    return proposals.getLast();
  }

  private void assertOffenseIsProved() {
    cluster.runUntil(
        "the offense is proved", TIMEOUT, () -> !cluster.getInvariants().getOffenses().isEmpty());
    Entry.Offense offense = cluster.getInvariants().getOffenses().getFirst();
    assertEquals(cluster.getNode(0).getId(), offense.nodeId());
    assertEquals(OffenseKind.CONFLICTING_BALLOTS, offense.kind());
  }

  @Test
  void conflictingBlsSignaturesOfRecordsWithInvalidSignaturesAreProved() {
    startWithFaultyNode(SCRIPTED);
    rotateLeaderUntil(SimulatedNode::isHonest);
    SignedProposal proposal = decidePage();
    adversary.sendToLeader(
        new Message.Records(
            0,
            false,
            Stream.of("yy", "nn")
                .map(
                    choices ->
                        RecordForger.invalidateSignature(
                            adversary, forgeRecord(0, proposal, choices)))
                .toList()));
    assertOffenseIsProved();
  }

  @ParameterizedTest(name = "secondChoices={0}")
  @ValueSource(strings = {"nn", "n"})
  void conflictingEscalatedRecordsAreProved(String secondChoices) {
    startWithFaultyNode(SCRIPTED);
    rotateLeaderUntil(SimulatedNode::isHonest);
    SignedProposal proposal = decidePage();
    for (String choices : List.of("y", secondChoices)) {
      adversary
          .process()
          .transmit(
              adversary.getPeerIds(),
              getForger(0).createEscalation(forgeRecord(0, proposal, choices)));
      advanceSeconds(2);
    }
    assertOffenseIsProved();
  }

  @ParameterizedTest(name = "first={0}, second={1}")
  @CsvSource({"y, nn", "yy, n"})
  void conflictingRecordsThatOnlyTheirLeaderReceivedAreProved(
      String firstChoices, String secondChoices) {
    startWithFaultyNode(SCRIPTED);
    rotateLeaderUntil(node -> !node.isHonest());
    SignedProposal proposal = decidePage();
    List<RangeRecord> records =
        Stream.of(firstChoices, secondChoices)
            .map(choices -> forgeRecord(0, proposal, choices).record())
            .toList();
    assertTrue(adversary.isLeader());
    Ledger ledger = adversary.process().getLedger();
    LedgerState parent = ledger.getFinalizedState();
    cluster.getNetwork().setFilter((_, receiver, _) -> receiver.isHonest());
    for (RangeRecord record : records) {
      BlockBuilder builder =
          ledger.startBlock(parent, parent.view() + 1, 0, cluster.getWallTimeMs());
      assertEquals(Optional.empty(), ((EngineBuilder) builder).executor().addRecord(record));
      ExecutedBlock executed = builder.build();
      adversary
          .process()
          .transmit(adversary.getPeerIds(), adversary.signBlock(executed.block(), List.of()));
      parent = executed.state();
    }
    cluster.runUntil("both are recorded", TIMEOUT, () -> countSingleRecords(0) == 2);
    cluster.getNode(0).crash();
    assertOffenseIsProved();
  }
}
