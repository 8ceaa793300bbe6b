package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.simulation.byzantine.TermObjector;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.VotePattern;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which waits end a term while blocks are large and late, and which do not. */
class BacklogTermTest extends ClusterTest {
  private static final int STEP_MS = 20;
  private static final int LARGE_VALUE_LENGTH = 16_000;

  private SimulatedNode leader;

  /** Sees every commit 500 ms after the block's time, and so a backlog while blocks are large. */
  private SimulatedNode node;

  private SimulatedNode loadedNode;

  private void startCluster(int nodeCount, int blockIntervalMs) {
    start(createOptions(1, nodeCount).setConfig(Configs.createWithInterval(blockIntervalMs)));
    rotateLeaderUntil(candidate -> !isNextLeader(candidate));
    leader = cluster.getLeader();
    node = getFollowers().getFirst();
    loadedNode = getFollowers().getLast();
  }

  private void startBacklog() {
    startCluster(4, 100);
    node.setClockOffsetMs(500);
    runFor(2_000, () -> submit(loadedNode, 0, LARGE_VALUE_LENGTH));
  }

  private SignedProposal submit(SimulatedNode receiver, int memberIndex, int valueLength) {
    KeyChange change = new KeyChange(ProposalType.DISPATCH_RULE, "key", "1".repeat(valueLength));
    SignedProposal proposal = client.createProposal(memberIndex, List.of(change), "", LIFETIME);
    receiver.execute(replica -> replica.submitProposal(proposal));
    return proposal;
  }

  /** Runs {@code step} until {@code isDone} holds or {@code maxMs} pass, and returns the time. */
  private int runUntil(BooleanSupplier isDone, int maxMs, Runnable step) {
    int elapsedMs = 0;
    for (; elapsedMs < maxMs && !isDone.getAsBoolean(); elapsedMs += STEP_MS) {
      step.run();
      cluster.advanceTime(Duration.ofMillis(STEP_MS));
    }
    return elapsedMs;
  }

  private void runFor(int durationMs, Runnable step) {
    assertEquals(durationMs, runUntil(this::hasTermEnded, durationMs, step), "the term ended");
  }

  private boolean hasTermEnded() {
    return !cluster.getLeader().equals(leader);
  }

  /** The leader then gets only the marked inputs of {@link #node}. */
  private void dropUnmarked(Class<? extends Message> messageType) {
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(sender.equals(node)
                    && receiver.equals(leader)
                    && messageType.isInstance(message)));
  }

  @Test
  void aLeaderThatTakesOnlyTheMarkedProposalsOfAMemberLosesItsTerm() {
    startBacklog();
    dropUnmarked(Message.InputSubmission.class);
    int termMs =
        runUntil(
            this::hasTermEnded,
            10_000,
            () -> {
              submit(loadedNode, 0, LARGE_VALUE_LENGTH);
              submit(node, 1, 1);
            });
    assertTrue(termMs < 6_000, "the term lasted " + termMs + " ms");
  }

  @Test
  void aLeaderThatTakesOnlyTheMarkedRecordsOfANodeLosesItsTerm() {
    startBacklog();
    dropUnmarked(Message.Records.class);
    int termMs =
        runUntil(this::hasTermEnded, 20_000, () -> submit(loadedNode, 0, LARGE_VALUE_LENGTH));
    assertTrue(termMs < 13_000, "the term lasted " + termMs + " ms");
  }

  /** The member has its share through another node, so only the mark shows the omission. */
  @Test
  void aLeaderThatOmitsOneProposalOfAServedMemberLosesItsTerm() {
    startBacklog();
    SignedProposal omitted = submit(node, 0, 1);
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !receiver.equals(leader) || !Messages.listProposals(message).contains(omitted));
    int delayMs =
        runUntil(
            () -> client.findOutcome(omitted).isPresent(),
            10_000,
            () -> submit(loadedNode, 0, LARGE_VALUE_LENGTH));
    assertTrue(delayMs < 6_000, "the proposal took " + delayMs + " ms");
  }

  /** Each mark is taken, and the member is served through another node. */
  @ParameterizedTest(name = "hasBacklog={0}")
  @CsvSource({"false, 2200", "true, 6000"})
  void aLeaderThatThrottlesOneNodeOfAServedMemberLosesItsTerm(boolean hasBacklog, int maxTermMs) {
    startBacklog();
    node.setClockOffsetMs(hasBacklog ? 500 : 0);
    Runnable submitLoad = () -> submit(loadedNode, 0, LARGE_VALUE_LENGTH);
    runFor(6_000, submitLoad);
    dropUnmarked(Message.InputSubmission.class);
    IntStream.range(0, 60).forEach(_ -> submit(node, 0, 1));

    int termMs = runUntil(this::hasTermEnded, 10_000, submitLoad);
    assertTrue(termMs < maxTermMs, "the term lasted " + termMs + " ms");
  }

  /**
   * Without a backlog, the leader takes only marks: under 200 KB a second of one of a member's 8
   * nodes.
   */
  @ParameterizedTest(name = "isServedElsewhere={0}")
  @ValueSource(booleans = {false, true})
  void aLeaderThatThrottlesAMemberWithManyNodesLosesItsTerm(boolean isServedElsewhere) {
    startCluster(8 * SimulatedCluster.MEMBER_COUNT, 100);
    Runnable submitLoad =
        () -> submit(loadedNode, isServedElsewhere ? 1 : 0, isServedElsewhere ? 12_000 : 1);
    runFor(2_000, submitLoad);
    dropUnmarked(Message.InputSubmission.class);
    List<KeyChange> changes =
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    new KeyChange(
                        ProposalType.DISPATCH_RULE, "key" + index, "1".repeat(LARGE_VALUE_LENGTH)))
            .toList();
    for (int count = 0; count < 80; count++) {
      SignedProposal proposal = client.createProposal(1, changes, "", LIFETIME);
      node.execute(replica -> replica.submitProposal(proposal));
    }

    int termMs = runUntil(this::hasTermEnded, 9_000, submitLoad);
    assertTrue(termMs < 2_600, "the term lasted " + termMs + " ms");
  }

  /** The node has its share through its later proposals, and each mark is taken. */
  @Test
  void aLeaderThatTakesLaterProposalsOfANodeFirstLosesItsTerm() {
    startBacklog();
    List<SignedProposal> omitted =
        IntStream.range(0, 30).mapToObj(_ -> submit(node, 1, 1)).toList();
    Set<SignedProposal> markedProposals = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> {
              if (!receiver.equals(leader) || Messages.listProposals(message).isEmpty()) {
                return true;
              }
              // A mark arrives with its first repetition.
              return message instanceof Message.InputEscalation
                  ? !markedProposals.add(Messages.listProposals(message).getFirst())
                  : Collections.disjoint(Messages.listProposals(message), omitted);
            });

    int termMs =
        runUntil(
            this::hasTermEnded,
            10_000,
            () -> {
              submit(loadedNode, 0, LARGE_VALUE_LENGTH);
              submit(node, 1, LARGE_VALUE_LENGTH);
            });
    assertTrue(termMs < 6_000, "the term lasted " + termMs + " ms");
  }

  /** The leader takes the node's proposals in order, and their size gives the node its share. */
  @ParameterizedTest(name = "isRateUsual={0}")
  @ValueSource(booleans = {false, true})
  void oldProposalsEndATermOnlyFarBelowTheUsualRate(boolean isRateUsual) {
    startBacklog();
    Runnable submitUsualLoad =
        () -> IntStream.range(0, 6).forEach(index -> submit(loadedNode, index, LARGE_VALUE_LENGTH));
    if (!isRateUsual) {
      runFor(30_000, submitUsualLoad);
    }
    dropUnmarked(Message.InputSubmission.class);
    List<KeyChange> changes =
        Stream.of("a", "b")
            .map(
                key ->
                    new KeyChange(ProposalType.DISPATCH_RULE, key, "1".repeat(LARGE_VALUE_LENGTH)))
            .toList();
    for (int count = 0; count < 100; count++) {
      SignedProposal proposal = client.createProposal(1, changes, "", LIFETIME);
      node.execute(replica -> replica.submitProposal(proposal));
    }
    int[] stepCount = {0};
    int termMs =
        runUntil(
            this::hasTermEnded,
            14_000,
            () -> {
              if (stepCount[0]++ % 2 == 0) {
                submit(loadedNode, 0, LARGE_VALUE_LENGTH);
              }
            });
    assertEquals(isRateUsual, termMs == 14_000, "the term lasted " + termMs + " ms");
  }

  @Test
  void aNodeThatWasCutOffDoesNotBlameTheLeaderForThatTime() {
    startCluster(4, 50);
    Runnable submitLoad = () -> submit(loadedNode, 0, 3_000);
    runFor(1_500, submitLoad);
    cluster.getNetwork().partition(List.of(node));
    SignedProposal held = submit(node, 1, 1);
    runFor(8_000, submitLoad);
    cluster.getNetwork().heal();
    runFor(6_000, submitLoad);

    assertOutcome(Outcome.PASSED, held);
  }

  /** The successor sends heartbeats, while it needs 1.2 s for the inputs that it inherits. */
  @Test
  void aSuccessorInABacklogHasItsTermsTimeForItsFirstBlock() {
    long[] busyUntilMs = {0};
    Behavior slowStarter =
        new Behavior() {
          @Override
          public void receive(NodeProcess process, String peerId, Message message) {
            long delayMs = busyUntilMs[0] - cluster.getWallTimeMs();
            if (delayMs > 0
                && !(Messages.listProposals(message).isEmpty()
                    && Messages.listRecords(message).isEmpty())) {
              process.schedule(delayMs, () -> process.deliver(peerId, message));
            } else {
              process.deliver(peerId, message);
            }
          }
        };
    start(createOptions(1, 4).setBehavior(0, slowStarter));
    rotateLeaderUntil(current -> current.isHonest() && isNextLeader(cluster.getNode(0)));
    leader = cluster.getLeader();
    loadedNode = getFollowers().getLast();
    leader.setClockOffsetMs(-500);
    Runnable submitLoad =
        () -> IntStream.range(0, 3).forEach(index -> submit(loadedNode, index, LARGE_VALUE_LENGTH));
    runFor(1_500, submitLoad);

    busyUntilMs[0] = cluster.getWallTimeMs() + 1_200;
    leader.execute(Replica::yieldLeadership);
    runUntil(() -> false, 2_500, submitLoad);
    assertEquals(cluster.getNode(0), cluster.getLeader());
  }

  /** Cold leaders open too few proposals for full batches, however many the clients repeat. */
  @ParameterizedTest(name = "hasUnfinishedBlock={0}")
  @ValueSource(booleans = {false, true})
  void afterARestartOfAllNodesAnOmissionHasTheBoundOfABacklog(boolean hasUnfinishedBlock) {
    startCluster(4, 100);
    if (hasUnfinishedBlock) {
      runFor(200, () -> submit(leader, 0, 1));
      cluster.getNetwork().setFilter((_, _, message) -> !matchNewFinalizations().test(message));
      runFor(200, () -> submit(leader, 0, 1));
    }
    cluster.getNodes().forEach(SimulatedNode::crash);
    advanceSeconds(10);
    cluster.getNetwork().heal();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runUntilReady(TIMEOUT);
    leader = cluster.getLeader();
    node = getFollowers().getFirst();
    SignedProposal omitted = submit(node, 1, 1);
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(receiver.equals(leader) && Messages.listProposals(message).contains(omitted)));

    int termMs = runUntil(this::hasTermEnded, 10_000, () -> submit(leader, 0, 1));

    assertTrue(termMs > 4_000 && termMs < 6_000, "the term lasted " + termMs + " ms");
  }

  /** See journal/false-objections.md. */
  @Test
  @Tag("known-issue")
  void knownIssueOneLightNodeKeepsEveryTermShort() {
    List<Integer> weights = List.of(1_000, 1_000, 1_000, 1_000, 1_000, 1_000, 1_000, 1_000, 1);
    start(new ClusterOptions(1, weights).setBehavior(8, new TermObjector()));
    Set<Long> termWindows = new HashSet<>();
    for (int count = 0; count < 200; count++) {
      submit(cluster.getNode(0), 0, 1);
      cluster.advanceTime(Duration.ofMillis(150));
      long window = Views.getWindow(cluster.getNewestStatus().view());
      termWindows.add(cluster.getSchedule().getTerms().getTermWindow(window));
    }
    assertTrue(termWindows.size() >= 15, "once this is fixed, expect a few terms: " + termWindows);
  }

  /** A window of these blocks lasts 3.2 s, about as long as one of 600 nodes. */
  @Test
  void restartsThroughoutSeveralWindowsEndNoTerm() {
    startCluster(10, 100);
    Runnable submitLoad = () -> submit(loadedNode, 0, 3_000);
    runFor(2_000, submitLoad);
    long nullifiedCount = countNullifiedWindows(leader);
    List<SimulatedNode> restarted = getFollowers().subList(0, 8);
    for (SimulatedNode follower : restarted) {
      follower.crash();
      follower.start();
      runFor(1_500, submitLoad);
    }
    runUntil(() -> restarted.stream().allMatch(SimulatedNode::isReady), 4_000, submitLoad);

    assertTrue(restarted.stream().allMatch(SimulatedNode::isReady));
    assertEquals(nullifiedCount, countNullifiedWindows(leader));
  }

  /** The blocks that write the expiries hold no input. */
  @Test
  void aMassExpiryEndsNoTerm() {
    start(
        createOptions(1, 4)
            .setConfig(Configs.createWithInterval(380))
            .setVotePattern(VotePattern.EXTERNAL));
    cluster.getInvariants().disable();
    leader = cluster.getLeader();
    long deadlineMs = cluster.getWallTimeMs() + 40_000;
    for (int index = 0; index < 40_000; index++) {
      KeyChange change = new KeyChange(ProposalType.DISPATCH_RULE, "key", "1");
      SignedProposal proposal =
          client.createProposal(
              index % SimulatedCluster.MEMBER_COUNT,
              List.of(change),
              "",
              Duration.ofMillis(deadlineMs - cluster.getWallTimeMs()));
      cluster.getNode(index % 4).execute(replica -> replica.submitProposal(proposal));
      cluster.advanceTime(Duration.ofNanos(800_000));
    }
    cluster.advanceTime(Duration.ofMillis(deadlineMs - cluster.getWallTimeMs()));
    long window = Views.getWindow(cluster.getNewestStatus().view());
    advanceSeconds(10);

    LedgerState state = leader.getProcess().getLedger().getFinalizedState();
    assertFalse(state.hasDueExpiry(Long.MAX_VALUE / 2));
    assertTrue(state.timestampMs() > deadlineMs + Tuning.TERM_WORK_MS, "the expiries were quick");
    Terms terms = cluster.getSchedule().getTerms();
    assertTrue(terms.getTermWindow(Views.getWindow(cluster.getNewestStatus().view())) <= window);
  }
}
