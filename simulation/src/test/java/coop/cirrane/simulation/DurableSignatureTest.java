package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedDisk.History;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.MemoryInvariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 votes yes, and commits offenses while their holders restart, lag or are overloaded. */
class DurableSignatureTest extends OffenseTest {
  /** Covers one delivery and one sync. */
  private static final Duration STORE_DELAY = Duration.ofMillis(10);

  private Adversary adversary;

  enum Restart {
    STOP,
    KILL,
    POWER_LOSS
  }

  @BeforeEach
  void startCluster() {
    Behavior dropsSignatures =
        new Behavior() {

          @Override
          public void receive(NodeProcess process, String peerId, Message message) {
            if (!(message instanceof Message.ForwardedVotes)) {
              Behavior.super.receive(process, peerId, message);
            }
          }
        };
    start(createOptions(1, 7).setBehavior(0, dropsSignatures));
    adversary = new Adversary(cluster.getNode(0).getProcess());
    rotateLeaderUntil(SimulatedNode::isHonest);
  }

  @ParameterizedTest(name = "{0}, {1}, windowOffset={2}")
  @CsvSource({
    "CONFLICTING_BALLOTS, KILL, 0",
    "CONFLICTING_BALLOTS, POWER_LOSS, 0",
    "DOUBLE_NOTARIZE, KILL, 0",
    "DOUBLE_NOTARIZE, POWER_LOSS, 0",
    "DOUBLE_NOTARIZE, STOP, 3",
    "DOUBLE_NOTARIZE, POWER_LOSS, 3"
  })
  void signaturesSurviveARestartRightAfterTheirArrival(
      OffenseKind kind, Restart restart, int windowOffset) {
    long window = Views.getWindow(cluster.getLeader().getStatus().view()) + windowOffset;
    Digest openingHash = adversary.drawDigest();
    for (int index = 0; index < 2; index++) {
      send(
          getFollowers().get(index),
          kind == OffenseKind.CONFLICTING_BALLOTS
              ? signBallot(openingHash, index == 0 ? Choice.YES : Choice.NO)
              : adversary.signVote(
                  new Statement(
                      VoteKind.NOTARIZE, Views.getLastView(window), adversary.drawDigest())));
    }
    restartHonestNodes(restart);
    rotateLeaderUntil(leader -> Views.getWindow(leader.getStatus().view()) > window);
    assertProved(kind);
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource
  void aBallotOfAClosedEpochSurvivesARestart(Restart restart) {
    Message conflicting = signConflictWithChain();
    closeEpochs(1);
    send(getFollowers().getFirst(), conflicting);
    restartHonestNodes(restart);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aPendingBallotSurvivesTheCheckpointsOfABusyHolder() {
    Message conflicting = signConflictWithChain();
    SimulatedNode holder = getFollowers().getFirst();
    send(holder, conflicting);
    for (int count = 0; count < 27; count++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(100));
    }
    restartHonestNodes(Restart.POWER_LOSS);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aBallotOnAPageThatWasRemovedBeforeARestartIsComparedWithTheChain() {
    Message conflicting = signConflictWithChain();
    removePages();
    restartHonestNodes(Restart.STOP);
    send(getFollowers().getFirst(), conflicting);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @ParameterizedTest(name = "closedEpochCount={0}")
  @ValueSource(ints = {0, 1, 10})
  void aBallotIsComparedWithTheChainAfterTheRetentionPeriod(int closedEpochCount) {
    Message conflicting = signConflictWithChain();
    removePages();
    closeEpochs(closedEpochCount);
    advanceSeconds(90);
    send(getFollowers().getFirst(), conflicting);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @ParameterizedTest(name = "closedEpochCount={0}")
  @ValueSource(ints = {0, 2})
  void aNodeThatReplaysABacklogKeepsSignatures(int closedEpochCount) {
    SimulatedNode holder = getFollowers().getFirst();
    cluster.getNetwork().partition(List.of(holder));
    holder.pause();
    String largeValue = '"' + "x".repeat(15_000) + '"';
    for (int count = 0; count < 600; count++) {
      client.submit(ProposalType.DISPATCH_RULE, "key" + count, largeValue, LIFETIME);
      cluster.advanceTime(Duration.ofMillis(35));
    }
    closeEpochs(closedEpochCount);
    Message conflicting = signConflictWithChain();
    long replayedHeight = holder.getHeadHeight();
    cluster.getNetwork().heal();
    boolean[] isSent = {false};
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !receiver.equals(holder)
                    || !(message instanceof Message.ChainResponse)
                    || isSent[0]
                    || holder.getHeadHeight() == replayedHeight);
    holder.start();
    cluster.runUntil("the replay starts", TIMEOUT, () -> holder.getHeadHeight() > replayedHeight);
    send(holder, conflicting);
    assertTrue(holder.getHeadHeight() < getCommittedHeight());
    isSent[0] = true;
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aBallotOfTheNextEpochSurvivesARestart() {
    SimulatedNode holder = getFollowers().getLast();
    cluster.getNetwork().partition(List.of(holder));
    closeEpochs(1);
    Message conflicting = signConflictWithChain();
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> !receiver.equals(holder) || message.equals(conflicting));
    send(holder, conflicting);
    holder.losePower();
    cluster.getNetwork().heal();
    holder.start();
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource(names = {"CONFLICTING_BALLOTS", "DOUBLE_NOTARIZE"})
  void theSignaturesOfAnIgnoredNodeCountAgainstIt(OffenseKind kind) {
    Message conflicting = signConflictWithChain();
    SimulatedNode holder = getFollowers().getFirst();
    long view = Views.getLastView(Views.getWindow(cluster.getLeader().getStatus().view()));
    send(
        holder,
        new Message.Certificates(
            0, List.of(adversary.forgeCertificate(Statement.createNullify(view)))));
    if (kind == OffenseKind.CONFLICTING_BALLOTS) {
      send(holder, conflicting);
    } else {
      for (int count = 0; count < 2; count++) {
        send(
            holder,
            adversary.signVote(new Statement(VoteKind.NOTARIZE, view, adversary.drawDigest())));
      }
    }
    assertProved(kind);
  }

  @Test
  void signaturesMeetWhileAllBallotsAreOverdue() {
    List<SimulatedNode> holders = getFollowers().subList(0, 2);
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                !holders.contains(sender)
                    || Messages.listRecords(message).stream()
                        .noneMatch(
                            record ->
                                record.attestation().listNodeIndexes(getEpoch().snapshot())[0]
                                    == sender.getIndex()));
    Digest openingHash = adversary.drawDigest();
    for (int count = 0; count < 24; count++) {
      if (count == 4) {
        send(holders.get(0), signBallot(openingHash, Choice.YES));
        send(holders.get(1), signBallot(openingHash, Choice.NO));
      }
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(500));
    }
    assertEquals(List.of(OffenseKind.CONFLICTING_BALLOTS), listOffenseKinds());
  }

  @Test
  void aFloodOfNewBallotsDoesNotHideOneThatContradictsTheChain() {
    Message conflicting = signConflictWithChain();
    SimulatedNode holder = getFollowers().getFirst();

    for (int count = 0; count <= 800; count++) {
      adversary
          .process()
          .transmit(
              List.of(holder.getId()),
              count == 400 ? conflicting : signBallot(adversary.drawDigest(), Choice.YES));
    }
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void votesForAWindowThatIsNeverReachedMeet() {
    for (SimulatedNode holder : getFollowers().subList(0, 2)) {
      send(
          holder,
          adversary.signVote(new Statement(VoteKind.NOTARIZE, 1_000_000, adversary.drawDigest())));
    }
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  @ParameterizedTest(name = "{0}, viewOffset={2}")
  @CsvSource({
    "NOTARIZE, DOUBLE_NOTARIZE, 0",
    "NOTARIZE, DOUBLE_NOTARIZE, 32",
    "FINALIZE, DOUBLE_FINALIZE, 1"
  })
  void votesForAViewThatAnIdleClusterNeverEndsMeet(
      VoteKind voteKind, OffenseKind kind, int viewOffset) {
    long view = cluster.getLeader().getStatus().view() + viewOffset;
    for (SimulatedNode holder : getFollowers().subList(0, 2)) {
      send(holder, adversary.signVote(new Statement(voteKind, view, adversary.drawDigest())));
    }
    assertProved(kind);
  }

  @ParameterizedTest(name = "closedEpochCount={0}, viewOffset={1}")
  @CsvSource({"0, 96", "1, 20"})
  void proposalsForAViewThatTheEpochNeverReachesMeet(int closedEpochCount, int viewOffset) {
    EpochId epochId = getEpoch().id();
    closeEpochs(closedEpochCount);
    long view =
        viewOffset
            + cluster.getInvariants().getBlocks().stream()
                .filter(block -> block.header().closesEpoch())
                .map(Block::view)
                .findFirst()
                .orElse(cluster.getLeader().getStatus().view());
    for (SimulatedNode holder : listNonAggregators().subList(0, 2)) {
      Statement statement = new Statement(VoteKind.PROPOSE, view, adversary.drawDigest());
      var signature =
          adversary.process().getKeys().ed25519().sign(statement.toSignedBytes(epochId));
      SignedClaim.OfVote vote =
          new SignedClaim.OfVote(statement, new Attestation.Single(0, signature));
      send(holder, new Message.ForwardedVotes(0, List.of(vote)));
    }
    assertProved(OffenseKind.DOUBLE_PROPOSE);
  }

  @Test
  void signaturesOfOtherOldEpochsDoNotHideABallot() {
    sendConflictAfterFourOldEpochs(false);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void ballotsOfOtherOldEpochsDelayNoOffenseEntry() {
    sendConflictAfterFourOldEpochs(true);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  private void sendConflictAfterFourOldEpochs(boolean isPaddingSigned) {
    Message conflicting = signConflictWithChain();
    List<Message> padding = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      closeEpochs(1);
      padding.add(
          isPaddingSigned
              ? signBallot(adversary.drawDigest(), Choice.YES)
              : new Message.ForwardedVotes(getEpoch().number(), List.of()));
    }
    closeEpochs(9);
    advanceSeconds(90);
    SimulatedNode holder = getFollowers().getFirst();
    padding.forEach(message -> send(holder, message));
    send(holder, conflicting);
  }

  @Test
  void aForgedEarlyVoteAccusesNobody() {
    Epoch epoch = getEpoch();
    for (int count = 0; count < 2; count++) {
      Statement statement = new Statement(VoteKind.NOTARIZE, 1_000_000, adversary.drawDigest());
      SignedClaim.OfVote forged =
          new SignedClaim.OfVote(
              statement,
              new Attestation.Aggregate(
                  NodeSet.of(epoch.snapshot().nodeCount(), IntStream.of(1)),
                  aggregateVotes(statement, epoch.id(), 1)));
      cluster
          .getHonestNodes()
          .forEach(node -> send(node, new Message.ForwardedVotes(0, List.of(forged))));
    }
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              assertFalse(message instanceof Message.InputSubmission);
              return true;
            });
    advanceSeconds(10);
    assertEquals(List.of(), listOffenseKinds());
  }

  @Test
  void knownIssuePaddingAroundAnUnrecordedBallotHidesIt() {
    SimulatedNode holder = getFollowers().getFirst();
    Digest openingHash = adversary.drawDigest();
    for (Choice choice : List.of(Choice.YES, Choice.NO)) {
      sendPadding(holder, 400);
      send(holder, signBallot(openingHash, choice));
    }
    assertStillUnproved();
  }

  @Test
  void paddingDisplacesNoBallotBeforeItsComparisonWithARemovedPage() {
    Message conflicting = signConflictWithChain();
    removePages();
    SimulatedNode holder = getFollowers().getFirst();
    sendPadding(holder, 400);
    adversary.process().transmit(List.of(holder.getId()), conflicting);
    sendPadding(holder, 400);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void recordsThatAnotherNodeReplaysDisplaceNoBallotOfTheirSigner() {
    SimulatedNode holder = getFollowers().getFirst();
    SimulatedNode relay = getFollowers().getLast();
    Digest openingHash = adversary.drawDigest();
    for (Choice choice : List.of(Choice.YES, Choice.NO)) {
      for (int count = 0; count < 400; count++) {
        relay
            .getProcess()
            .transmit(List.of(holder.getId()), signBallot(adversary.drawDigest(), Choice.YES));
      }
      cluster.advanceTime(Duration.ofMillis(100));
      send(holder, signBallot(openingHash, choice));
    }
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @ParameterizedTest(name = "closedEpochCount={0}")
  @ValueSource(ints = {0, 10})
  void otherNodesCompareABallotWhoseHolderHasPrunedItsPage(int closedEpochCount) {
    Message conflicting = signConflictWithChain();
    removePages();
    closeEpochs(closedEpochCount);
    advanceSeconds(90);
    getFollowers().getFirst().getDisk().setHistory(History.PRUNED);
    send(getFollowers().getFirst(), conflicting);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aBallotIsKeptWhileTheHolderOfTheConflictingOneIsDown() {
    List<SimulatedNode> holders = getFollowers().subList(0, 2);
    Digest openingHash = adversary.drawDigest();
    send(holders.get(0), signBallot(openingHash, Choice.YES));
    send(holders.get(1), signBallot(openingHash, Choice.NO));
    holders.getFirst().crash();
    advanceSeconds(90);
    holders.getFirst().start();
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @ParameterizedTest(name = "closedEpochCount={0}, restartCount={1}")
  @CsvSource({"0, 0", "0, 2", "8, 0", "8, 2"})
  void anUnrecordedBallotMeetsAConflictingOneThatComesMinutesLater(
      int closedEpochCount, int restartCount) {
    Digest openingHash = adversary.drawDigest();
    Message conflicting = signBallot(openingHash, Choice.NO);
    send(getFollowers().getFirst(), signBallot(openingHash, Choice.YES));
    closeEpochs(closedEpochCount);
    replaceLogGenerations(restartCount);
    send(getFollowers().getLast(), conflicting);
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void oldBallotsLeaveTheBudgetsToNewOnes(boolean restarts) {
    SimulatedNode holder = getFollowers().getFirst();
    sendPadding(holder, 400);
    replaceLogGenerations(0);
    if (restarts) {
      restartHonestNodes(Restart.KILL);
    }
    Digest openingHash = adversary.drawDigest();
    send(holder, signBallot(openingHash, Choice.YES));
    sendPadding(holder, 10);
    advanceSeconds(5);
    send(holder, signBallot(openingHash, Choice.NO));
    assertProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void oldBallotsTakeBoundedMemoryAndNoTraffic() {
    SimulatedNode holder = getFollowers().getFirst();
    List<Long> byteCounts = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      sendPadding(holder, 400);
      advanceSeconds(70);
      byteCounts.add(MemoryInvariant.measure(holder).byteCount());
    }
    assertTrue(byteCounts.getLast() - byteCounts.get(1) < 16 << 10, "bytes: " + byteCounts);
    assertNoForwarding();
  }

  private void assertNoForwarding() {
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              assertFalse(
                  message instanceof Message.ForwardedVotes || message instanceof Message.Records,
                  () -> sender + " sends " + message);
              return true;
            });
    advanceSeconds(40);
  }

  /** 400 proposals leave each node more old votes than it keeps. */
  @ParameterizedTest(name = "closedEpochCount={0}, restartCount={1}, proposalCount={2}")
  @CsvSource({"0, 0, 0", "0, 2, 0", "2, 2, 0", "0, 1, 400"})
  void aVoteMeetsAConflictingOneThatComesMinutesLater(
      int closedEpochCount, int restartCount, int proposalCount) {
    long view = endWindow();
    Message conflicting = signNotarize(view, adversary.drawDigest());
    send(getFollowers().getFirst(), signNotarize(view, adversary.drawDigest()));
    endWindow();
    endWindow();
    closeEpochs(closedEpochCount);
    submitProposals(proposalCount);
    replaceLogGenerations(restartCount);
    assertEquals(List.of(), listOffenseKinds());
    send(getFollowers().getLast(), conflicting);
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  /** The last broadcast comes after 20 s. */
  @ParameterizedTest(name = "downSeconds={0}")
  @ValueSource(ints = {23, 90})
  void aVoteReachesTheRestartedHolderOfAConflictingOneThatAgreesWithTheChain(int downSeconds) {
    SimulatedNode holder = getFollowers().getFirst();
    Message conflicting = sendAgreeingVote(holder);
    holder.crash();
    send(cluster.getHonestNodes().getLast(), conflicting);
    advanceSeconds(downSeconds);
    assertEquals(List.of(), listOffenseKinds());
    holder.start();
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  @Test
  void laterBlocksDisplaceNoVoteThatAgreesWithTheChain() {
    SimulatedNode holder = getFollowers().getFirst();
    Message conflicting = sendAgreeingVote(holder);
    submitProposals(400);
    advanceSeconds(40);
    send(holder, conflicting);
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  /** The restarts follow two generations of the log, so only the row of the window has the vote. */
  @Test
  void aStoredVoteMeetsAConflictingOneAfterARestart() {
    SimulatedNode holder = getFollowers().getFirst();
    Message conflicting = sendAgreeingVote(holder);
    for (int count = 0; count < 4; count++) {
      submitProposals(200);
      advanceSeconds(35);
    }
    restartHonestNodes(Restart.POWER_LOSS);
    send(getFollowers().getLast(), conflicting);
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  /** The log still has the votes of windows that have moved to their rows. */
  @Test
  void aRestartForwardsNoVoteThatExceededTheLimitOfItsRow() {
    start(
        new ClusterOptions(
            1, IntStream.range(0, 20).mapToObj(index -> index < 4 ? 100 : 1).toList()));
    submitProposals(100);
    advanceSeconds(35);
    restartHonestNodes(Restart.POWER_LOSS);
    advanceSeconds(5);
    assertNoForwarding();
  }

  @Test
  void aRestartForwardsNoVoteThatAStoredCertificateIncludes() {
    for (int count = 0; count < 4; count++) {
      submitProposals(200);
      advanceSeconds(35);
    }
    restartHonestNodes(Restart.POWER_LOSS);
    advanceSeconds(5);
    assertNoForwarding();
  }

  /** The table keeps the windows of 64 epochs. */
  @ParameterizedTest(name = "{0}")
  @EnumSource(names = {"DOUBLE_FINALIZE", "FINALIZE_AND_NULLIFY"})
  void aVoteOlderThanTheTableIsComparedWithTheStoredCertificates(OffenseKind kind) {
    SimulatedNode holder = getFollowers().getFirst();
    // Without two honest nodes, each certificate includes the offender.
    List<SimulatedNode> paused = getFollowers().subList(1, 3);
    paused.forEach(SimulatedNode::pause);
    submitProposal();
    advanceSeconds(1);
    long view = cluster.getInvariants().getBlocks().getLast().view();
    if (kind == OffenseKind.FINALIZE_AND_NULLIFY) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      advanceSeconds(3);
      view = Views.getLastView(Views.getWindow(view));
    }
    Message conflicting =
        adversary.signVote(new Statement(VoteKind.FINALIZE, view, adversary.drawDigest()));
    paused.forEach(SimulatedNode::start);
    cluster.runUntilCaughtUp(TIMEOUT);
    closeEpochs(66);
    advanceSeconds(40);
    assertEquals(
        Optional.empty(),
        holder.getProcess().getLedger().getVoteArchive().findWindow(new EpochView(0, view)));
    send(holder, conflicting);
    assertProved(kind);
  }

  /** The transport closes a connection after 30 s of silence, and may replace it at once. */
  @ParameterizedTest(name = "reconnectsAtOnce={0}")
  @ValueSource(booleans = {false, true})
  void aVoteReachesThePartitionedHolderOfAConflictingOneThatAgreesWithTheChain(
      boolean reconnectsAtOnce) {
    SimulatedNode holder = getFollowers().getFirst();
    Message conflicting = sendAgreeingVote(holder);
    cluster.getNetwork().partition(List.of(holder));
    SimulatedNode otherHolder = cluster.getHonestNodes().getLast();
    send(otherHolder, conflicting);
    advanceSeconds(30);
    if (reconnectsAtOnce) {
      otherHolder.execute(replica -> replica.onPeerDisconnected(holder.getId()));
    } else {
      cluster.getNetwork().disconnectNode(holder);
      advanceSeconds(60);
    }
    assertEquals(List.of(), listOffenseKinds());
    cluster.getNetwork().heal();
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  @ParameterizedTest(name = "delaySeconds={0}")
  @ValueSource(ints = {23, 90})
  void aVoteThatAgreesWithTheChainMeetsAnEarlierConflictingOne(int delaySeconds) {
    Block block = commitWithoutOffender();
    for (int count = 0; count < 3; count++) {
      endWindow();
    }
    List<SimulatedNode> holders = listNonAggregators();
    send(holders.getFirst(), signNotarize(block.view(), adversary.drawDigest()));
    advanceSeconds(delaySeconds);
    send(holders.getLast(), signNotarize(block.view(), block.hash()));
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
    advanceSeconds(70);
    assertNoForwarding();
  }

  /** An aggregator keeps and broadcasts each vote of a {@code Signatures} message. */
  private List<SimulatedNode> listNonAggregators() {
    long window = Views.getWindow(cluster.getLeader().getStatus().view());
    Schedule schedule = cluster.getSchedule();
    List<SimulatedNode> holders = new ArrayList<>(cluster.getHonestNodes());
    for (int offset = 3; offset <= 5; offset++) {
      holders.remove(cluster.getNode(schedule.drawLeader(window + offset)));
    }
    return holders;
  }

  private Block commitWithoutOffender() {
    cluster.getNetwork().setFilter((sender, _, _) -> sender.isHonest());
    assertProposalPasses();
    Block block = cluster.getInvariants().getBlocks().getLast();
    advanceSeconds(1);
    cluster.getNetwork().heal();
    return block;
  }

  /** Sends a vote for a final block, which no certificate holds, and returns a conflicting one. */
  private Message sendAgreeingVote(SimulatedNode holder) {
    Block block = commitWithoutOffender();
    send(holder, signNotarize(block.view(), block.hash()));
    for (int count = 0; count < 3; count++) {
      endWindow();
    }
    return signNotarize(block.view(), adversary.drawDigest());
  }

  private void submitProposals(int proposalCount) {
    for (int count = 0; count < proposalCount; count++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(40));
    }
  }

  @Test
  void aVoteOfAClosedEpochIsNotForwardedForever() {
    send(getFollowers().getFirst(), signNotarize(endWindow(), adversary.drawDigest()));
    closeEpochs(1);
    advanceSeconds(70);
    assertNoForwarding();
  }

  @Test
  void theVotesOfManyOldEpochsAreNotForwardedForever() {
    List<Message> messages = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      messages.add(signPropose(getEpoch(), 1));
      closeEpochs(1);
    }
    closeEpochs(9);
    advanceSeconds(90);
    Random random = new Random(1);
    for (SimulatedNode node : cluster.getHonestNodes()) {
      Collections.shuffle(messages, random);
      messages.forEach(message -> send(node, message));
    }
    advanceSeconds(120);
    assertNoForwarding();
  }

  /** The pause makes the nodes drop the reopened exchange at different times. */
  @ParameterizedTest(name = "pauseSeconds={0}")
  @ValueSource(ints = {0, 15})
  void nodesDoNotReopenAnOldEpochForEachOtherForever(int pauseSeconds) {
    Message signature = signPropose(getEpoch(), 1);
    closeEpochs(10);
    advanceSeconds(90);
    List<SimulatedNode> holders = listNonAggregators();
    holders.getFirst().pause();
    cluster.getHonestNodes().forEach(node -> send(node, signature));
    advanceSeconds(pauseSeconds);
    holders.getFirst().start();
    advanceSeconds(120);
    assertNoForwarding();
  }

  /** The restart makes the holders keep the exchange longer than the aggregators. */
  @Test
  void votesMeetAtAggregatorsThatHaveDroppedTheirEpoch() {
    long view = endWindow();
    List<Message> votes =
        List.of(
            signNotarize(view, adversary.drawDigest()), signNotarize(view, adversary.drawDigest()));
    closeEpochs(10);
    List<SimulatedNode> holders = listNonAggregators().subList(0, 2);
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.ForwardedVotes));
    send(holders.getFirst(), votes.getFirst());
    send(holders.getLast(), votes.getLast());
    advanceSeconds(15);
    holders.forEach(SimulatedNode::crash);
    holders.forEach(SimulatedNode::start);
    advanceSeconds(18);
    assertEquals(List.of(), listOffenseKinds());
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(message instanceof Message.ForwardedVotes
                    && holders.contains(sender)
                    && holders.contains(receiver)));
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  @ParameterizedTest(name = "isViewSkipped={0}")
  @ValueSource(booleans = {false, true})
  void anIdleClusterStopsForwardingAVoteAndStillFindsTheConflictingOne(boolean isViewSkipped) {
    Block block = isViewSkipped ? proposeSkippedBlock() : commitWithoutOffender();
    if (!isViewSkipped) {
      // The offender has timed out alone, which stops its retention clock until the window ends.
      cluster.getLeader().execute(Replica::yieldLeadership);
      advanceSeconds(1);
    }
    assertEquals(
        Views.getWindow(block.view()) + 1, Views.getWindow(cluster.getLeader().getStatus().view()));
    List<SimulatedNode> holders = listNonAggregators();
    send(holders.getFirst(), signNotarize(block.view(), adversary.drawDigest()));
    advanceSeconds(70);
    assertEquals(List.of(), listOffenseKinds());
    assertNoForwarding();
    cluster.getNetwork().heal();
    send(holders.getLast(), signNotarize(block.view(), block.hash()));
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  @Test
  void aNodeThatTimedOutAloneBacksOffUntilTheWindowEnds() {
    var _ = commitWithoutOffender();
    advanceSeconds(120);
    Set<Long> sendTimesS = new TreeSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message instanceof Message.ForwardedVotes && sender.equals(cluster.getNode(0))) {
                sendTimesS.add(cluster.getEvents().getTimeMs() / 1_000);
              }
              return true;
            });
    advanceSeconds(700);
    assertEquals(3, sendTimesS.size(), sendTimesS.toString());

    endWindow();
    advanceSeconds(12);
    assertTrue(sendTimesS.size() > 3, "the end of the window must end the backoff");
    advanceSeconds(58);
    assertNoForwarding();
  }

  /** Returns a block that all honest nodes have received, and whose view they have skipped. */
  private Block proposeSkippedBlock() {
    long window = Views.getWindow(cluster.getLeader().getStatus().view());
    List<Block> blocks = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> {
              if (message instanceof Message.BlockProposal proposal) {
                blocks.add(proposal.block().block());
              }
              return receiver.isHonest()
                  && !(message instanceof Message.Vote vote
                      && vote.statement().kind() == VoteKind.NOTARIZE
                      && vote.statement().window() == window);
            });
    assertProposalPasses();
    advanceSeconds(1);
    cluster.getNetwork().heal();
    assertFalse(cluster.getInvariants().getBlocks().contains(blocks.getFirst()));
    return blocks.getFirst();
  }

  @ParameterizedTest(name = "laterWindowCount={0}")
  @ValueSource(ints = {0, 2})
  void proposalsForASkippedViewMeetAfterAPartitionOfTheirHolders(int laterWindowCount) {
    long view = endWindow();
    for (int count = 0; count < laterWindowCount; count++) {
      endWindow();
    }
    List<SimulatedNode> holders = listNonAggregators().subList(0, 2);
    cluster.getNetwork().setFilter((sender, _, _) -> !holders.contains(sender));
    holders.forEach(holder -> send(holder, signPropose(getEpoch(), view)));
    advanceSeconds(45);
    assertEquals(List.of(), listOffenseKinds());
    cluster.getNetwork().heal();
    holders.forEach(this::replaceConnections);
    assertProved(OffenseKind.DOUBLE_PROPOSE);
  }

  /**
   * The last broadcast comes after 20 s, and no connection times out before 30 s. A connection
   * either survives and delivers its bytes, or is replaced without a report of its loss.
   */
  @ParameterizedTest(name = "areConnectionsReplaced={0}")
  @ValueSource(booleans = {false, true})
  void aVoteReachesTheHolderOfTheConflictingOneAfterASilentPartition(
      boolean areConnectionsReplaced) {
    SimulatedNode holder = getFollowers().getFirst();
    Message conflicting = sendAgreeingVote(holder);
    if (areConnectionsReplaced) {
      cluster.getNetwork().partition(List.of(holder));
    } else {
      cluster.getNetwork().setReceiveDelayMs(holder, 25_000);
    }
    send(cluster.getHonestNodes().getLast(), conflicting);
    advanceSeconds(25);
    assertEquals(List.of(), listOffenseKinds());
    cluster.getNetwork().heal();
    cluster.getNetwork().setReceiveDelayMs(holder, 0);
    if (areConnectionsReplaced) {
      replaceConnections(holder);
    }
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  /** A full outbound queue drops frames and leaves its connection open. */
  @Test
  void aVoteReachesTheConflictingOneOnceTheQueuesThatDroppedEveryCopyHaveDrained() {
    SimulatedNode holder = getFollowers().getFirst();
    Message conflicting = sendAgreeingVote(holder);
    cluster.getNetwork().partition(List.of(holder));
    send(cluster.getHonestNodes().getLast(), conflicting);
    advanceSeconds(90);
    cluster.getNetwork().heal();
    assertEquals(List.of(), listOffenseKinds());

    cluster
        .getHonestNodes()
        .forEach(peer -> peer.execute(replica -> replica.onMessagesLost(holder.getId())));
    assertProved(OffenseKind.DOUBLE_NOTARIZE);
  }

  private void replaceConnections(SimulatedNode node) {
    for (SimulatedNode peer : cluster.getHonestNodes()) {
      if (!peer.equals(node)) {
        peer.execute(replica -> replica.onMessagesLost(node.getId()));
        node.execute(replica -> replica.onMessagesLost(peer.getId()));
      }
    }
  }

  private Message signPropose(Epoch epoch, long view) {
    Statement statement = new Statement(VoteKind.PROPOSE, view, adversary.drawDigest());
    Attestation attestation =
        new Attestation.Single(
            adversary.getIndex(),
            adversary.process().getKeys().ed25519().sign(statement.toSignedBytes(epoch.id())));
    return new Message.ForwardedVotes(
        epoch.number(), List.of(new SignedClaim.OfVote(statement, attestation)));
  }

  /** Returns the window's last view, which is skipped. */
  private long endWindow() {
    long window = Views.getWindow(cluster.getLeader().getStatus().view());
    rotateLeaderUntil(
        leader -> leader.isHonest() && Views.getWindow(leader.getStatus().view()) > window);
    return Views.getLastView(window);
  }

  private Message signNotarize(long view, Digest blockHash) {
    return adversary.signVote(new Statement(VoteKind.NOTARIZE, view, blockHash));
  }

  private void sendPadding(SimulatedNode holder, int setCount) {
    for (int count = 0; count < setCount; count++) {
      adversary
          .process()
          .transmit(List.of(holder.getId()), signBallot(adversary.drawDigest(), Choice.YES));
    }
  }

  /** Commits blocks for over three retention periods, and again after each restart. */
  private void replaceLogGenerations(int restartCount) {
    for (int count = 0; count < 4; count++) {
      advanceSeconds(35);
      assertProposalPasses();
    }
    if (restartCount > 0) {
      restartHonestNodes(Restart.POWER_LOSS);
      replaceLogGenerations(restartCount - 1);
    }
  }

  private void assertStillUnproved() {
    advanceSeconds(40);
    assertEquals(
        List.of(),
        listOffenseKinds(),
        "this known issue is fixed: use assertProved, and update docs/known-issues.md");
  }

  /** Returns a no that contradicts the counted yes of node 0 on a new proposal. */
  private Message signConflictWithChain() {
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);
    advanceSeconds(1);
    return signBallot(getDecision(proposal).openingHash(), Choice.NO);
  }

  private void send(SimulatedNode holder, Message message) {
    adversary.process().transmit(List.of(holder.getId()), message);
    cluster.advanceTime(STORE_DELAY);
  }

  /** Lets the deadlines pass, so that no tally remains. */
  private void removePages() {
    cluster.advanceTime(LIFETIME.plusSeconds(11));
    assertProposalPasses();
    advanceSeconds(1);
  }

  private void restartHonestNodes(Restart restart) {
    List<SimulatedNode> nodes = cluster.getHonestNodes();
    if (restart == Restart.STOP) {
      nodes.forEach(node -> node.execute(Replica::yieldLeadership));
      cluster.advanceTime(STORE_DELAY);
    }
    nodes.forEach(restart == Restart.POWER_LOSS ? SimulatedNode::losePower : SimulatedNode::crash);
    nodes.forEach(SimulatedNode::start);
    cluster.runUntilReady(TIMEOUT);
  }

  private void assertProved(OffenseKind kind) {
    advanceSeconds(10);
    assertEquals(List.of(kind), listOffenseKinds());
  }
}
