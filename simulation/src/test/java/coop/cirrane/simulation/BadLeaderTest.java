package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.AdaptiveLeader;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.byzantine.StallingLeader;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.VotePattern;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a faulty node that breaks no signing rule can cost the others. */
class BadLeaderTest extends ClusterTest {
  private static final int MIN_TIMEOUT_MS = ReplicaConfig.DEFAULT.viewTimeoutMs();

  /** Runs an honest replica that never learns of other nodes' inputs, once it is active. */
  private static final class Censor implements Behavior {
    final Predicate<Message> isOmitted;
    boolean isActive;

    Censor(Predicate<Message> isOmitted) {
      this.isOmitted = isOmitted;
    }

    @Override
    public void receive(NodeProcess process, String peerId, Message message) {
      if (!isActive || !(message instanceof Message.InputEscalation || isOmitted.test(message))) {
        Behavior.super.receive(process, peerId, message);
      }
    }
  }

  private long getWindow() {
    return Views.getWindow(cluster.getHonestNodes().getFirst().getStatus().view());
  }

  private long getMaxTimeoutMs() {
    return cluster.getActiveNodes().stream()
        .mapToLong(node -> node.getStatus().viewTimeoutMs())
        .max()
        .orElseThrow();
  }

  /** Ends windows until the next leaders, from the current one on, are as given. */
  private void rotateUntilLeaders(IntPredicate... conditions) {
    Schedule schedule = cluster.getSchedule();
    rotateLeaderUntil(
        _ ->
            IntStream.range(0, conditions.length)
                .allMatch(
                    offset -> conditions[offset].test(schedule.getLeader(getWindow() + offset))));
  }

  private Adversary getAdversary() {
    return new Adversary(cluster.getNode(0).getProcess());
  }

  private static int getSuccessor(Schedule schedule, long window) {
    return schedule.getLeader(window + (schedule.getTerms().isContinued(window + 1) ? 2 : 1));
  }

  private boolean hasBlockInWindow(long window) {
    return cluster.getInvariants().getBlocks().stream()
        .anyMatch(block -> Views.getWindow(block.view()) == window);
  }

  @Test
  void nullifyVotesOfOneNodeMakeNoIdleClusterWrite() {
    start(new ClusterOptions(1, List.of(30, 14, 14, 14, 14, 14)).setBehavior(0, SCRIPTED));
    rotateLeaderUntil(SimulatedNode::isHonest);
    long writeCount = cluster.countDiskWrites();
    for (int index = 0; index < 20; index++) {
      Adversary adversary = getAdversary();
      long view = cluster.getNode(1).getStatus().view();
      adversary
          .process()
          .transmit(adversary.getPeerIds(), adversary.signVote(Statement.createNullify(view)));
      advanceSeconds(1);
    }
    assertEquals(writeCount, cluster.countDiskWrites());
    assertEquals(MIN_TIMEOUT_MS, getMaxTimeoutMs());
  }

  @Test
  void fencesOfOneNodeCauseOneBlockPerMinute() {
    start(createOptions(1, 7).setBehavior(0, SCRIPTED));
    long initialHeight = 0;
    for (int second = 0; second < 180; second++) {
      if (second == 60) {
        initialHeight = getCommittedHeight();
      }
      Adversary adversary = getAdversary();
      Inputs body = Inputs.ofFence(getForger(0).signFence());
      adversary.process().transmit(adversary.getPeerIds(), new Message.InputSubmission(0, body));
      adversary.process().transmit(adversary.getPeerIds(), new Message.InputEscalation(0, body));
      advanceSeconds(1);
    }
    long blockCount = getCommittedHeight() - initialHeight;
    assertTrue(blockCount <= 3, "blocks in two minutes: " + blockCount);
  }

  @Test
  void aWindowOfSlowEmptyBlocksEndsSoonAfterAnInputWaits() {
    start(createOptions(1, 7).setBehavior(0, new StallingLeader()));
    while (cluster.getLeader().isHonest()) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      cluster.advanceTime(Duration.ofMillis(200));
    }
    long window = getWindow();

    SignedProposal proposal = submitProposal();
    cluster.runUntil("the window ends", Duration.ofMillis(1_200), () -> getWindow() > window);
    assertOutcome(Outcome.PASSED, proposal);
  }

  @Test
  void aContestedTermWhoseViewsEachEndJustInTimeIsBounded() {
    boolean[] isActive = {false};
    Behavior staggerer =
        new Behavior() {
          @Override
          public void send(NodeProcess process, List<String> peerIds, Message message) {
            if (isActive[0] && message instanceof Message.BlockProposal) {
              // Nodes 1 to 3 wait for a notarization that needs the others.
              process.transmit(
                  peerIds.stream().filter(id -> id.compareTo("n0004") < 0).toList(), message);
              process.schedule(170, () -> process.transmit(peerIds, message));
            } else if (!isActive[0] || !carries(message, VoteKind.NULLIFY)) {
              process.transmit(peerIds, message);
            }
          }
        };
    start(createOptions(1, 7).setBehavior(0, staggerer).setConfig(Configs.create(false, 1, 16)));
    rotateUntilLeaders(index -> index == 0);
    isActive[0] = true;
    long window = getWindow();
    long startMs = cluster.getWallTimeMs();
    Message objection = new Message.Objection(0, window);
    getFollowers().forEach(node -> node.execute(replica -> replica.onMessage("n0001", objection)));
    while (getWindow() == window) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(50));
    }
    long windowMs = cluster.getWallTimeMs() - startMs;
    assertTrue(windowMs > 1_500 && windowMs <= 2_100, "the window lasted " + windowMs + " ms");
  }

  @ParameterizedTest(name = "omitsProposals={0}, seed={1}")
  @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2"})
  void aLeaderThatKeepsProposingCannotOmitOneNodesInput(boolean omitsProposals, long seed) {
    Censor censor =
        new Censor(
            message ->
                omitsProposals
                    && message instanceof Message.InputSubmission submission
                    && submission.inputs().proposals().stream()
                        .anyMatch(signed -> signed.proposal().key().equals("omitted")));
    start(
        createOptions(seed, 7)
            .setBehavior(0, censor)
            .setVotePattern(
                (index, signed) ->
                    index > 4 && signed.proposal().key().equals("omitted")
                        ? Choice.NO
                        : Choice.YES));
    rotateUntilLeaders(index -> index == 0, index -> index != 0);
    censor.isActive = true;
    // The proposal needs node 1's ballot, and no other proposal does.
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, _) ->
                omitsProposals || sender.getIndex() != 1 || receiver.getIndex() != 0);
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "omitted", "1", LIFETIME);
    cluster.getNode(2).execute(replica -> replica.submitProposal(proposal));
    for (int elapsedMs = 0; elapsedMs < 1_750; elapsedMs += 250) {
      SignedProposal other =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
      cluster.getNode(3).execute(replica -> replica.submitProposal(other));
      cluster.advanceTime(Duration.ofMillis(250));
    }
    assertEquals(Optional.of(Outcome.PASSED), client.findOutcome(proposal));
  }

  @Test
  void escalatedInputsThatTheLeaderNeverGotDoNotEndItsWindow() {
    start(createOptions(1, 10).setBehavior(0, SCRIPTED));
    rotateLeaderUntil(SimulatedNode::isHonest);
    long nullifiedCount = cluster.getLeader().getStatus().nullifiedWindowCount();
    String value = "1".repeat(Limits.MAX_VALUE_BYTES);
    for (int round = 0; round < 600; round++) {
      for (SimulatedNode node : getFollowers()) {
        // Some are late, and some become late on their way to the leader.
        Duration lifetime =
            round % 2 == 0 ? LIFETIME : Duration.ofMillis(10L * (round % 100) - 300);
        Inputs input =
            Inputs.ofProposals(
                List.of(client.createProposal(ProposalType.DISPATCH_RULE, "key", value, lifetime)));
        getAdversary()
            .process()
            .transmit(List.of(node.getId()), new Message.InputEscalation(0, input));
      }
      cluster.advanceTime(Duration.ofMillis(100));
    }
    assertTrue(getCommittedHeight() > Views.WINDOW_LENGTH);
    assertEquals(nullifiedCount, cluster.getLeader().getStatus().nullifiedWindowCount());
  }

  static void fragmentBallots() {
    new BadLeaderTest().runFragmentingLeader();
  }

  @Test
  void aLeaderRecordsItsOwnFragmentsOnlyAtItsRate() {
    runFragmentingLeader();
  }

  private void runFragmentingLeader() {
    start(
        createOptions(1, 7)
            .setBehavior(0, BehaviorKind.FRAGMENTS_BALLOTS.createBehavior())
            .setVotePattern(VotePattern.EXTERNAL));
    rotateUntilLeaders(index -> index != 0, index -> index == 0);
    IntStream.range(0, 1_000).forEach(_ -> submitProposal());
    advanceSeconds(1);
    long height = getCommittedHeight();
    cluster.getLeader().execute(Replica::yieldLeadership);
    advanceSeconds(2);

    int recordCount = listInputs(RangeRecord.class, height).size();
    assertTrue(recordCount > 0 && recordCount < 500, recordCount + " records");
  }

  static void sendBlockToSuccessorOnly() {
    new BadLeaderTest().runLeaderThatReachesOnlyItsSuccessor();
  }

  @Test
  void aSuccessorExtendsNoBlockThatOnlyItHolds() {
    runLeaderThatReachesOnlyItsSuccessor();
  }

  private void runLeaderThatReachesOnlyItsSuccessor() {
    start(createOptions(1, 7).setBehavior(0, SCRIPTED));
    rotateUntilLeaders(index -> index == 0, index -> index != 0);
    long nextWindow = getWindow() + 1;
    int successorIndex = cluster.getSchedule().getLeader(nextWindow);
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver.getIndex() == successorIndex
                    || !(message instanceof Message.BlockProposal proposal)
                    || proposal.block().block().header().leaderIndex() != 0);
    var _ = cluster.getInvariants().startDelayChecks();
    for (int count = 0; count < 40; count++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(250));
    }
    assertTrue(hasBlockInWindow(nextWindow));
  }

  @Test
  void aLastBlockThatOnlyTheSuccessorGetsDoesNotVoidItsWindow() {
    Behavior spoiler =
        new Behavior() {
          @Override
          public void send(NodeProcess process, List<String> peerIds, Message message) {
            if (message instanceof Message.BlockProposal proposal
                && Terms.isRenewalView(proposal.block().block().view())) {
              int successor = cluster.getSchedule().getLeader(getWindow() + 1);
              process.transmit(List.of(cluster.getNode(successor).getId()), message);
            } else if (!(message instanceof Message.Status status
                && status.proposal().isPresent())) {
              process.transmit(peerIds, message);
            }
          }
        };
    start(createOptions(1, 7).setBehavior(0, spoiler));
    rotateUntilLeaders(index -> index == 0, index -> index != 0);
    long nextWindow = getWindow() + 1;
    while (getWindow() <= nextWindow) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(50));
    }
    advanceSeconds(2);
    assertTrue(hasBlockInWindow(nextWindow));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void blocksThatTheSuccessorNeverGetsDoNotVoidItsWindow(long seed) {
    Behavior spoiler =
        new AdaptiveLeader(
            _ ->
                new AdaptiveLeader.Strategy(
                    AdaptiveLeader.Pace.FAST,
                    AdaptiveLeader.Content.NOTHING,
                    Views.WINDOW_LENGTH,
                    AdaptiveLeader.LastBlock.ALL_NODES,
                    0));
    start(createOptions(seed, 7).setBehavior(0, spoiler).setRegionIndexes(_ -> 0));
    Schedule schedule = cluster.getHonestNodes().getFirst().getProcess().getReplica().getSchedule();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                sender.isHonest()
                    || !(message instanceof Message.BlockProposal proposal)
                    || receiver.getIndex()
                        != getSuccessor(
                            schedule, Views.getWindow(proposal.block().block().view())));
    Map<Long, Integer> leadersByTermWindow = new TreeMap<>();
    while (getWindow() < 30) {
      objectToTerm();
      leadersByTermWindow.put(
          schedule.getTerms().getTermWindow(getWindow()), schedule.getLeader(getWindow()));
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(20));
    }
    assertEquals(
        List.of(),
        leadersByTermWindow.keySet().stream()
            .filter(window -> window > 0 && window < 29)
            .filter(window -> leadersByTermWindow.get(window) != 0 && !hasBlockInWindow(window))
            .toList());
  }

  @Test
  void onlySuccessiveFailuresRaiseTheTimeoutAndAGoodWindowRestoresIt() {
    List<Censor> censors =
        Stream.generate(() -> new Censor(message -> message instanceof Message.InputSubmission))
            .limit(2)
            .toList();
    start(createOptions(1, 7).setBehavior(0, censors.get(0)).setBehavior(1, censors.get(1)));
    rotateUntilLeaders(index -> index == 0, index -> index == 1, index -> index > 1);
    censors.forEach(censor -> censor.isActive = true);
    long window = getWindow();
    submitProposal();
    cluster.runUntil("one window fails", TIMEOUT, () -> getWindow() == window + 1);
    cluster.advanceTime(Duration.ofMillis(100));
    assertEquals(MIN_TIMEOUT_MS, getMaxTimeoutMs());
    cluster.runUntil("two windows fail", TIMEOUT, () -> getWindow() == window + 2);
    cluster.advanceTime(Duration.ofMillis(100));
    assertEquals(2L * MIN_TIMEOUT_MS, getMaxTimeoutMs());
    while (getWindow() == window + 2) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(50));
    }
    assertEquals(MIN_TIMEOUT_MS, getMaxTimeoutMs());
  }
}
