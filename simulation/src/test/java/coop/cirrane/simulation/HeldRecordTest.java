package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedKeys;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 signs only what the test sends, and hands its records to nodes that do not lead. */
class HeldRecordTest extends OffenseTest {
  private static final Duration SHORT_LIFETIME = Duration.ofSeconds(8);

  @BeforeEach
  void startCluster() {
    startCluster(SCRIPTED);
    rotateLeaderUntil(SimulatedNode::isHonest);
  }

  private void startCluster(Behavior offender) {
    start(
        createOptions(1, 7)
            .setRulesVersion(RulesVersion.LATEST)
            .setBehavior(0, offender)
            .setBehavior(6, SCRIPTED)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES));
  }

  private Digest passProposal(Duration lifetime) {
    SignedProposal proposal = client.submit(ProposalType.DISPATCH_RULE, lifetime);
    assertOutcome(Outcome.PASSED, proposal);
    cluster.advanceTime(Duration.ofMillis(100));
    return getDecision(proposal).openingHash();
  }

  /** Returns a node that leads neither this window nor the next. */
  private SimulatedNode getHolder(int index) {
    return getFollowers().stream().filter(node -> !isNextLeader(node)).toList().get(index);
  }

  private void send(SimulatedNode holder, Message message) {
    cluster.getNode(0).getProcess().transmit(List.of(holder.getId()), message);
    cluster.advanceTime(Duration.ofMillis(10));
  }

  private void recordBallots(SubmittedRecord signed) {
    send(cluster.getLeader(), createMessage(signed));
    cluster.runUntil("a block holds the record", TIMEOUT, () -> isRecorded(signed));
    cluster.advanceTime(Duration.ofMillis(100));
  }

  private boolean isRecorded(SubmittedRecord signed) {
    return cluster.getInvariants().getBlocks().stream()
        .flatMap(block -> block.listRecords().stream())
        .anyMatch(signed.record()::hasMessageOf);
  }

  /** Returns the anchor of the new fence. */
  @CanIgnoreReturnValue
  private Anchor restartOffender() {
    long crashHeight = getCommittedHeight();
    cluster.getNode(0).crash();
    cluster.getNode(0).start();
    cluster.runUntil(
        "the fence is final",
        TIMEOUT,
        () -> getForger(0).state().voters().getVoter(0).fenceHeight() > crashHeight);
    rotateLeaderUntil(SimulatedNode::isHonest);
    return getForger(0).state().voters().getVoter(0).getFenceAnchor();
  }

  private void removeShortPages() {
    advanceSeconds(20);
    assertProposalPasses();
    advanceSeconds(1);
  }

  private void assertProved() {
    advanceSeconds(10);
    assertEquals(List.of(OffenseKind.CONFLICTING_BALLOTS), listOffenseKinds());
  }

  @ParameterizedTest(name = "isFenceFirst={0}, isRecorded={1}")
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aFenceBeforeOrAfterBothChoicesExcusesNothing(boolean isFenceFirst, boolean isRecorded) {
    if (isFenceFirst) {
      restartOffender();
    }
    Digest openingHash = passProposal(LIFETIME);
    if (isRecorded) {
      recordBallots(signRecord(0, openingHash, "y"));
    }
    if (!isFenceFirst) {
      restartOffender();
    }
    if (!isRecorded) {
      send(getHolder(0), signBallot(openingHash, Choice.YES));
    }
    send(getHolder(0), signBallot(openingHash, Choice.NO));
    assertProved();
    assertEquals(List.of(), listConflictCauses());
  }

  @Test
  void aFenceBetweenTheChoicesExcusesNoRecordThatCanCount() {
    recordBallots(signRecord(0, passProposal(LIFETIME), "y"));
    Anchor fence = restartOffender();
    send(getHolder(0), createMessage(signRecord(0, fence, 0, "n")));
    assertProved();
  }

  @ParameterizedTest(name = "escape={0}")
  @ValueSource(strings = {"deadline", "removed page", "second fence"})
  void aFenceExcusesNoChoiceAgainstACountedBallotThatCannotCount(String escape) {
    boolean isFenced = escape.equals("second fence");
    recordBallots(signRecord(0, passProposal(isFenced ? LIFETIME : SHORT_LIFETIME), "y"));
    Message second = createMessage(signRecord(0, restartOffender(), 0, "n"));
    switch (escape) {
      case "deadline" -> advanceSeconds(8);
      case "removed page" -> removeShortPages();
      default -> restartOffender();
    }
    send(getHolder(0), second);
    assertProved();
    assertEquals(List.of(), listConflictCauses());
  }

  @Test
  void aFencedChoiceIsAConflictWithALaterBallotAndSuppressesNoOffense() {
    Message fenced = signBallot(passProposal(LIFETIME), Choice.NO);
    Anchor fence = restartOffender();
    send(getHolder(0), fenced);
    advanceSeconds(60);
    recordBallots(signRecord(0, fence, 0, "y"));
    advanceSeconds(10);
    assertEquals(List.of(Entry.Conflict.Cause.FENCE), listConflictCauses());
    assertEquals(List.of(), listOffenseKinds());

    send(getHolder(1), createMessage(signRecord(0, fence, 0, "a")));
    assertProved();
  }

  @ParameterizedTest(name = "secondHolderIndex={0}")
  @ValueSource(ints = {0, 1})
  void aBallotAfterAFenceHidesNoOffenseBeforeIt(int secondHolderIndex) {
    Digest openingHash = passProposal(LIFETIME);
    Message agreeing = signBallot(openingHash, Choice.YES);
    Message differing = signBallot(openingHash, Choice.NO);
    recordBallots(signRecord(0, restartOffender(), 0, "y"));
    SimulatedNode secondHolder = getHolder(secondHolderIndex);
    send(getHolder(0), agreeing);
    advanceSeconds(3);
    send(secondHolder, differing);
    assertProved();
  }

  @Test
  void aKeyRotationBetweenTheChoicesLeavesAConflictEntry() {
    Digest openingHash = passProposal(LIFETIME);
    Message underRetiredKey = signBallot(openingHash, Choice.NO);
    recordBallots(signRecord(0, openingHash, "y"));
    SimulatedNode successor =
        cluster.addNode(
            cluster.getNode(0).getId(),
            SimulatedKeys.derive(cluster.getScheme(), "successor"),
            SCRIPTED);
    client.submitNode(successor, 10, LIFETIME);
    runUntilEpoch(1);
    cluster.getNode(0).crash();
    advanceSeconds(3);
    cluster.getNode(6).getProcess().transmit(List.of(cluster.getNode(1).getId()), underRetiredKey);
    advanceSeconds(10);

    assertEquals(List.of(Entry.Conflict.Cause.RETIRED_KEY), listConflictCauses());
    assertEquals(List.of(), listOffenseKinds());
  }

  @ParameterizedTest(name = "isDeadlinePassed={0}, closedEpochCount={1}")
  @CsvSource({"false, 0", "false, 10", "true, 0", "true, 10"})
  void twoUnrecordedChoicesAtDifferentNodesMeet(boolean isDeadlinePassed, int closedEpochCount) {
    Digest openingHash = passProposal(isDeadlinePassed ? SHORT_LIFETIME : LIFETIME);
    advanceSeconds(9);
    Message second = signBallot(openingHash, Choice.NO);
    send(getHolder(0), signBallot(openingHash, Choice.YES));
    closeEpochs(closedEpochCount);
    advanceSeconds(closedEpochCount * 6);
    rotateLeaderUntil(SimulatedNode::isHonest);
    send(getHolder(1), second);
    assertProved();
  }

  @Test
  void anOffenderThatLeadsAnIdleClusterCannotOmitItsForwardedRecords() {
    startCluster(
        new Behavior() {
          @Override
          public void receive(NodeProcess process, String peerId, Message message) {
            if (!(message instanceof Message.Records
                || message instanceof Message.InputEscalation)) {
              Behavior.super.receive(process, peerId, message);
            }
          }
        });
    rotateLeaderUntil(SimulatedNode::isHonest);
    Digest openingHash = passProposal(LIFETIME);
    rotateLeaderUntil(leader -> leader.getIndex() == 0);
    send(getHolder(0), signBallot(openingHash, Choice.YES));
    send(getHolder(1), signBallot(openingHash, Choice.NO));
    assertProved();
  }

  @Test
  void aChoiceThatABlockSkipsAfterItsDeadlineIsCompared() {
    recordBallots(signRecord(0, passProposal(SHORT_LIFETIME), "y"));
    advanceSeconds(9);
    Anchor later = signRecord(0, passProposal(LIFETIME), "y").record().anchor();
    recordBallots(signRecord(0, later, 0, "ny"));
    assertProved();
  }

  /** The leader takes the records as its own, so that no node holds them from a message. */
  private void recordAsLeader(SubmittedRecord... signed) {
    SimulatedNode leader = cluster.getLeader();
    Message message = new Message.Records(getEpoch().number(), false, List.of(signed));
    leader.execute(replica -> replica.onMessage(leader.getId(), message));
    cluster.runUntil("a block holds the record", TIMEOUT, () -> isRecorded(signed[0]));
    cluster.advanceTime(Duration.ofMillis(100));
  }

  @ParameterizedTest(name = "isFirstCounted={0}, isPageRemoved={1}")
  @CsvSource({"true, false", "true, true", "false, false"})
  void aSkippedChoiceThatOnlyABlockHoldsIsCompared(boolean isFirstCounted, boolean isPageRemoved) {
    Digest openingHash = passProposal(SHORT_LIFETIME);
    if (isFirstCounted) {
      recordBallots(signRecord(0, openingHash, "y"));
    }
    advanceSeconds(9);
    if (isPageRemoved) {
      removeShortPages();
    }
    if (!isFirstCounted) {
      recordAsLeader(signWithOpenNumber(0, passProposal(LIFETIME), Choice.YES));
    }
    recordAsLeader(signWithOpenNumber(0, passProposal(LIFETIME), Choice.NO));
    assertProved();
  }

  @Test
  void aSkippedChoiceInAnAggregateIsCompared() {
    start(
        createOptions(1, 7)
            .setConfig(Configs.create(false, ReplicaConfig.DEFAULT.pipelineDepth(), 2))
            .setBehavior(0, SCRIPTED)
            .setBehavior(6, SCRIPTED)
            .setVotePattern((index, _) -> index % 6 == 0 ? Choice.BLANK : Choice.YES));
    rotateLeaderUntil(SimulatedNode::isHonest);
    recordBallots(signRecord(0, passProposal(SHORT_LIFETIME), "y"));
    advanceSeconds(9);
    Digest openingHash = passProposal(LIFETIME);
    SubmittedRecord signed = signWithOpenNumber(0, openingHash, Choice.NO);
    recordAsLeader(signed, signWithOpenNumber(6, openingHash, Choice.NO));
    assertTrue(
        cluster.getInvariants().getBlocks().stream()
            .flatMap(block -> block.listRecords().stream())
            .filter(signed.record()::hasMessageOf)
            .allMatch(record -> record.attestation() instanceof VoterAttestation.Aggregate));
    assertProved();
  }

  /**
   * Signs {@code choice} on number 0, and a yes on the proposal that {@code openingHash} opened.
   */
  private SubmittedRecord signWithOpenNumber(int nodeIndex, Digest openingHash, Choice choice) {
    RangeRecord open = signRecord(nodeIndex, openingHash, "y").record();
    return getForger(nodeIndex)
        .signRecord(
            open.anchor(),
            RangeChoices.of(Map.of(0L, choice, open.choices().firstNumber(), Choice.YES)));
  }

  @Test
  void aRecordWithANumberAboveItsAnchorIsComparedAfterARestart() {
    Digest openingHash = passProposal(LIFETIME);
    recordBallots(signRecord(0, openingHash, "y"));
    passProposal(LIFETIME);
    SimulatedNode holder = getHolder(0);
    send(holder, createMessage(signRecord(0, openingHash, "ny")));
    holder.crash();
    holder.start();
    assertProved();
  }

  @Test
  void aMessageOfAnEpochBeforeTheOpeningCountsAgainstItsSigner() {
    closeEpochs(2);
    rotateLeaderUntil(SimulatedNode::isHonest);
    Digest openingHash = passProposal(SHORT_LIFETIME);
    recordBallots(signRecord(0, openingHash, "y"));
    removeShortPages();
    SimulatedNode holder = getHolder(0);
    send(holder, new Message.Records(0, false, List.of(signRecord(0, openingHash, "n"))));
    assertProved();
    long readCount = holder.getDisk().getBlockReadCount();
    assertTrue(readCount > 0 && readCount <= 4, "read blocks: " + readCount);
  }

  @Test
  void recordsThatNeedStoredBlocksDelayNoOtherEntry() {
    Digest removedHash = passProposal(SHORT_LIFETIME);
    removeShortPages();
    Digest openingHash = passProposal(LIFETIME);
    recordBallots(signRecord(0, openingHash, "y"));
    SimulatedNode holder = getHolder(0);
    for (int count = 0; count < 400; count++) {
      cluster
          .getNode(0)
          .getProcess()
          .transmit(
              List.of(holder.getId()),
              createMessage(signRecord(0, removedHash, "y" + "-".repeat(2 + count) + "y")));
    }
    send(holder, signBallot(openingHash, Choice.NO));
    assertProved();
  }

  @ParameterizedTest(name = "isDamaged={0}")
  @ValueSource(booleans = {false, true})
  void aComparisonWaitsUntilANodeHasTheBlocks(boolean isDamaged) {
    Digest openingHash = passProposal(SHORT_LIFETIME);
    recordBallots(signRecord(0, openingHash, "y"));
    long lastHeight = getCommittedHeight();
    removeShortPages();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().setLastDamagedHeight(isDamaged ? lastHeight : 0);
      node.getDisk()
          .setHistory(
              isDamaged ? SimulatedDisk.History.COMPLETE : SimulatedDisk.History.BACKFILLING);
    }
    SimulatedNode holder = getHolder(0);
    send(holder, signBallot(openingHash, Choice.NO));
    advanceSeconds(90);
    holder.losePower();
    holder.start();
    advanceSeconds(5);
    assertEquals(List.of(), listOffenseKinds());

    holder.getDisk().setLastDamagedHeight(0);
    holder.getDisk().setHistory(SimulatedDisk.History.COMPLETE);
    advanceSeconds(2);
    assertProved();
  }

  @Test
  void aPairWithTwoAnchorsWaitsUntilANodeHasTheirBlocks() {
    passProposal(LIFETIME);
    Anchor first = signRecord(0, passProposal(LIFETIME), "y").record().anchor();
    Anchor second = signRecord(0, passProposal(LIFETIME), "y").record().anchor();
    advanceSeconds(1);
    cluster.getNodes().forEach(node -> node.getDisk().setLastDamagedHeight(second.height()));
    send(getHolder(0), createMessage(signRecord(0, first, 0, "y")));
    send(getHolder(0), createMessage(signRecord(0, second, 0, "n")));
    advanceSeconds(45);
    assertEquals(List.of(), listOffenseKinds());

    getHolder(0).getDisk().setLastDamagedHeight(0);
    advanceSeconds(2);
    assertProved();
  }

  @ParameterizedTest(name = "isCountedFirst={0}")
  @ValueSource(booleans = {false, true})
  void aChoiceThatOnlyAnAbandonedBlockHoldsIsCompared(boolean isCountedFirst) {
    Digest openingHash = passProposal(LIFETIME);
    SubmittedRecord counted = signRecord(0, openingHash, "y");
    if (isCountedFirst) {
      recordBallots(counted);
    }
    rotateLeaderUntil(leader -> leader.getIndex() == 0);
    SimulatedNode leader = cluster.getLeader();
    SubmittedRecord abandoned = signRecord(0, openingHash, "n");
    boolean[] isProposed = {false};
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              isProposed[0] |=
                  message instanceof Message.BlockProposal proposal
                      && proposal.block().block().listRecords().contains(abandoned.record());
              return !(isProposed[0]
                  && message instanceof Message.Vote
                  && carries(message, VoteKind.NOTARIZE));
            });
    leader.execute(replica -> replica.onMessage(leader.getId(), createMessage(abandoned)));
    cluster.runUntil("the leader proposes the record", TIMEOUT, () -> isProposed[0]);
    cluster.advanceTime(Duration.ofMillis(100));
    leader.pause();
    cluster.runUntil("another node leads", TIMEOUT, () -> !cluster.getLeader().equals(leader));
    cluster.getNetwork().heal();
    assertProposalPasses();
    assertFalse(isRecorded(abandoned));
    if (!isCountedFirst) {
      SimulatedNode next = cluster.getLeader();
      next.execute(replica -> replica.onMessage(leader.getId(), createMessage(counted)));
    }
    assertProved();
  }

  @Test
  void paddingUnderARealAnchorHidesNoPairThatCanCount() {
    Digest openingHash = passProposal(LIFETIME);
    SimulatedNode holder = getHolder(0);
    for (String choice : List.of("y", "n", "")) {
      for (int count = 0; count < 400; count++) {
        cluster
            .getNode(0)
            .getProcess()
            .transmit(
                List.of(holder.getId()),
                createMessage(signRecord(0, openingHash, "-".repeat(1 + count) + "y" + choice)));
      }
      if (!choice.isEmpty()) {
        send(holder, signBallot(openingHash, choice.equals("y") ? Choice.YES : Choice.NO));
      }
    }
    assertProved();
  }

  @Test
  void forgeriesInTheNameOfAVoterNeitherAccuseItNorHideItsOffense() {
    Digest openingHash = passProposal(SHORT_LIFETIME);
    advanceSeconds(9);
    RecordForger forger = getForger(0);
    RangeRecord template = signRecord(0, openingHash, "n").record();
    for (SimulatedNode holder : cluster.getHonestNodes()) {
      for (int count = 0; count < 100; count++) {
        RangeChoices choices = RangeChoices.of(Map.of(0L, Choice.NO, 1L + count, Choice.NO));
        // Node 6 relays records that it has signed in the names of node 0 and node 1.
        for (int voterNumber = 0; voterNumber < 2; voterNumber++) {
          cluster
              .getNode(6)
              .getProcess()
              .transmit(
                  List.of(holder.getId()),
                  new Message.Records(
                      0,
                      true,
                      List.of(
                          forger.signRecord(
                              template.anchor(),
                              choices,
                              voterNumber,
                              cluster.getNode(6).getKeys()))));
        }
      }
    }

    send(getHolder(0), signBallot(openingHash, Choice.YES));
    send(getHolder(1), signBallot(openingHash, Choice.NO));
    assertProved();
    assertEquals(
        cluster.getNode(0).getId(), cluster.getInvariants().getOffenses().getFirst().nodeId());
  }

  @Test
  void anInvalidRecordWithTheSameSignatureHidesNoOffense() {
    Digest openingHash = passProposal(LIFETIME);
    recordBallots(signRecord(0, openingHash, "y"));
    SubmittedRecord conflicting = signRecord(0, openingHash, "n");
    RangeRecord invalid =
        new RangeRecord(
            conflicting.record().anchor(),
            signRecord(0, openingHash, "a").record().choices(),
            conflicting.record().attestation());
    SimulatedNode holder = getHolder(0);
    send(holder, createMessage(new SubmittedRecord(invalid, conflicting.blsSignature())));
    send(holder, createMessage(conflicting));
    assertProved();
  }

  @Test
  void aRepeatedChoiceAndAChoiceUnderAnotherAnchorAccuseNobody() {
    Digest openingHash = passProposal(SHORT_LIFETIME);
    SubmittedRecord counted = signRecord(0, openingHash, "y");
    recordBallots(counted);
    Anchor abandoned = new Anchor(counted.record().anchor().height(), new Digest(1, 2, 3, 4));
    for (int count = 0; count < 2; count++) {
      send(getHolder(count), createMessage(counted));
      send(getHolder(count), createMessage(signRecord(0, abandoned, 0, "n")));
      removeShortPages();
    }
    assertEquals(List.of(), listOffenseKinds());
    assertEquals(List.of(), listConflictCauses());
  }
}
