package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 commits an offense, and tries to make its holders drop one of the two signatures. */
class HiddenOffenseTest extends OffenseTest {
  private static final int PADDING_COUNT = 400;

  private Adversary adversary;

  @BeforeEach
  void startCluster() {
    start(
        createOptions(1, 7)
            .setBehavior(0, SCRIPTED)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES));
    adversary = new Adversary(cluster.getNode(0).getProcess());
    rotateLeaderUntil(SimulatedNode::isHonest);
  }

  @ParameterizedTest(name = "batchCount={0}")
  @ValueSource(ints = {1, 12})
  void twoRecordsThatAreBothRecordedAreStillCompared(int batchCount) {
    List<Digest> openingHashes = new ArrayList<>();
    for (int index = 0; index < batchCount; index++) {
      List<SignedProposal> proposals =
          Stream.generate(
                  () -> client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME))
              .limit(2)
              .toList();
      cluster.getNode(1).execute(replica -> proposals.forEach(replica::submitProposal));
      assertOutcome(Outcome.PASSED, proposals.getLast());
      openingHashes.add(getDecision(proposals.getLast()).openingHash());
    }
    for (String choices : List.of("y", "nn")) {
      Map<Long, Choice> choicesByNumber = new HashMap<>();
      openingHashes.forEach(
          hash -> choicesByNumber.putAll(signRecord(0, hash, choices).record().choices().toMap()));
      SubmittedRecord signed =
          getForger(0)
              .signRecord(
                  signRecord(0, openingHashes.getLast(), choices).record().anchor(),
                  RangeChoices.of(choicesByNumber));
      adversary.sendToLeader(createMessage(signed));
      cluster.runUntil(
          "the record is in a block",
          TIMEOUT,
          () ->
              cluster.getInvariants().getBlocks().stream()
                  .flatMap(block -> block.listRecords().stream())
                  .anyMatch(signed.record()::hasMessageOf));
      cluster.advanceTime(Duration.ofMillis(700));
    }
    cluster.runUntil(
        "the offense is proved", TIMEOUT, () -> !cluster.getInvariants().getOffenses().isEmpty());
  }

  private Message signVote(VoteKind kind, long view) {
    return adversary.signVote(new Statement(kind, view, adversary.drawDigest()));
  }

  private void sendTo(SimulatedNode holder, Message message) {
    adversary.process().transmit(List.of(holder.getId()), message);
    cluster.advanceTime(Duration.ofMillis(1));
  }

  private void sendPadding(SimulatedNode holder) {
    for (int count = 0; count < PADDING_COUNT; count++) {
      sendTo(holder, signBallot(adversary.drawDigest(), Choice.YES));
    }
  }

  /** No block is proposed in this view. */
  private long getUnusedView() {
    return Views.getLastView(Views.getWindow(cluster.getLeader().getStatus().view()));
  }

  private void assertProved(OffenseKind... kinds) {
    advanceSeconds(20);
    assertEquals(
        List.of(kinds),
        Lists.transform(cluster.getInvariants().getOffenses(), Entry.Offense::kind));
  }

  @ParameterizedTest(name = "isBatchReal={0}, padsBefore={1}, padsBetween={2}")
  @CsvSource({
    "true, true, false",
    "true, false, true",
    "true, true, true",
    "false, true, false",
    "false, false, true"
  })
  void paddingDoesNotHideConflictingBallots(
      boolean isBatchReal, boolean padsBefore, boolean padsBetween) {
    SimulatedNode holder = getFollowers().getFirst();
    if (padsBefore) {
      sendPadding(holder);
    }
    Digest openingHash = isBatchReal ? passProposal() : adversary.drawDigest();
    sendTo(holder, signBallot(openingHash, Choice.NO));
    if (padsBetween) {
      sendPadding(holder);
    }
    sendTo(holder, signBallot(openingHash, Choice.YES));
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  static void padBeforeConflictingBallots() {
    var test = new HiddenOffenseTest();
    test.startCluster();
    test.paddingDoesNotHideConflictingBallots(true, true, false);
  }

  @Test
  void paddingDoesNotHideABallotThatTheChainLaterContradicts() {
    SimulatedNode holder = getFollowers().getFirst();
    sendPadding(holder);
    Digest openingHash = passProposal();
    sendTo(holder, signBallot(openingHash, Choice.NO));
    sendTo(cluster.getLeader(), signBallot(openingHash, Choice.YES));
    sendPadding(holder);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void votesOfOneOffenseDoNotHideAnother() {
    SimulatedNode holder = getFollowers().getFirst();
    long view = getUnusedView();
    for (int count = 0; count < PADDING_COUNT; count++) {
      sendTo(holder, signVote(VoteKind.NOTARIZE, view));
    }
    sendTo(holder, signVote(VoteKind.FINALIZE, view));
    sendTo(holder, signVote(VoteKind.FINALIZE, view));
    assertProved(OffenseKind.DOUBLE_NOTARIZE, OffenseKind.DOUBLE_FINALIZE);
  }

  @Test
  void laterVotesDoNotHideAnOffenseInAFutureWindow() {
    SimulatedNode holder = getFollowers().getFirst();
    long view = getUnusedView() + 5 * Views.WINDOW_LENGTH;
    sendTo(holder, signVote(VoteKind.NOTARIZE, view));
    sendTo(holder, signVote(VoteKind.NOTARIZE, view));
    for (int count = 1; count <= 20; count++) {
      sendTo(holder, signVote(VoteKind.NOTARIZE, view + count));
    }
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  @Test
  void beingIgnoredDoesNotHideAnEarlierVote() {
    long view = getUnusedView();
    List<SimulatedNode> holders = getFollowers().subList(0, 2);
    for (SimulatedNode holder : holders) {
      sendTo(holder, signVote(VoteKind.NOTARIZE, view));
      Statement statement = Statement.createNullify(view);
      sendTo(holder, new Message.Certificates(0, List.of(adversary.forgeCertificate(statement))));
    }
    rotateLeaderUntil(leader -> Views.getWindow(leader.getStatus().view()) > Views.getWindow(view));
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  enum Restart {
    CRASH,
    POWER_LOSS,
    CRASH_AFTER_EPOCH_CHANGE
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource
  void signaturesSurviveARestartOfEveryHolder(Restart restart) {
    List<SimulatedNode> holders = getFollowers().subList(0, 2);
    Digest openingHash = adversary.drawDigest();
    long view = getUnusedView();
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.ForwardedVotes));
    for (int index = 0; index < 2; index++) {
      sendTo(holders.get(index), signBallot(openingHash, index == 0 ? Choice.YES : Choice.NO));
      sendTo(holders.get(index), signVote(VoteKind.NOTARIZE, view));
    }
    rotateLeaderUntil(leader -> Views.getWindow(leader.getStatus().view()) > Views.getWindow(view));
    advanceSeconds(4);
    if (restart == Restart.CRASH_AFTER_EPOCH_CHANGE) {
      client.submitWeightChange(cluster.getNode(1), 11, LIFETIME);
      runUntilEpoch(1);
      advanceSeconds(1);
    }
    cluster.getNode(0).crash();
    cluster
        .getHonestNodes()
        .forEach(restart == Restart.POWER_LOSS ? SimulatedNode::losePower : SimulatedNode::crash);
    cluster.getNetwork().heal();
    cluster.getHonestNodes().forEach(SimulatedNode::start);

    advanceSeconds(30);
    List<OffenseKind> kinds =
        Lists.transform(cluster.getInvariants().getOffenses(), Entry.Offense::kind);
    assertTrue(
        kinds.containsAll(List.of(OffenseKind.CONFLICTING_BALLOTS, OffenseKind.DOUBLE_NOTARIZE)),
        "proved offenses: " + kinds);
  }

  @Test
  void evidenceThatNoBlockHoldsSurvivesARestartOfItsHolder() {
    SimulatedNode holder = getFollowers().getFirst();
    cluster.getNetwork().setFilter((sender, _, _) -> !sender.equals(holder));
    Digest openingHash = adversary.drawDigest();
    sendTo(holder, signBallot(openingHash, Choice.YES));
    sendTo(holder, signBallot(openingHash, Choice.NO));
    advanceSeconds(1);
    holder.losePower();
    cluster.getNetwork().heal();
    holder.start();
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }
}
