package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.StallingLeader;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.CostModel;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.Slowdowns;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader keeps its term while it serves every node, and no longer. */
class LeaderTermTest extends ClusterTest {
  private static final int BLOCK_INTERVAL_MS = 45;

  /** The node that accepts the proposals of {@link #submitLargeProposalsUntil}. */
  private SimulatedNode loadedNode;

  /** The values make each block too large for a part of the block interval. */
  private void submitUntil(BooleanSupplier isDone) {
    for (int count = 0; !isDone.getAsBoolean(); count++) {
      assertTrue(count < 2_000, "the condition does not hold after 20 s");
      client.submit(ProposalType.DISPATCH_RULE, "key", "1".repeat(1_500), LIFETIME);
      cluster.advanceTime(Duration.ofMillis(10));
    }
  }

  private void submitForWindows(int windowCount) {
    long endWindow = Views.getWindow(getView()) + windowCount;
    submitUntil(() -> Views.getWindow(getView()) >= endWindow);
  }

  private long getView() {
    return cluster.getNewestStatus().view();
  }

  private void startCluster() {
    start(createOptions(1, 9).setConfig(Configs.createWithInterval(BLOCK_INTERVAL_MS)));
    rotateUntilSuccessorDiffers();
  }

  private void rotateUntilSuccessorDiffers() {
    rotateLeaderUntil(leader -> !isNextLeader(leader));
  }

  @Test
  void aLeaderContinuesWithoutAGapOrASecondCopyOfAnInput() {
    startCluster();
    submitForWindows(1);
    int height = (int) getCommittedHeight();
    SimulatedNode leader = cluster.getLeader();
    Multiset<Digest> sentIds = HashMultiset.create();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.InputSubmission submission) {
                submission.inputs().proposals().forEach(signed -> sentIds.add(signed.id()));
              }
              return true;
            });

    submitForWindows(3);

    List<Block> blocks = cluster.getInvariants().getBlocks();
    for (int index = height; index < blocks.size(); index++) {
      assertEquals(leader.getIndex(), blocks.get(index).header().leaderIndex());
      long gapMs =
          cluster.getBuildTimeMs(blocks.get(index)) - cluster.getBuildTimeMs(blocks.get(index - 1));
      assertTrue(gapMs <= BLOCK_INTERVAL_MS + 5, "no block for " + gapMs + " ms");
    }
    assertTrue(sentIds.size() > 300, sentIds.size() + " proposals");
    assertEquals(sentIds.elementSet().size(), sentIds.size());
  }

  @ParameterizedTest(name = "viewOffset={0}")
  @ValueSource(ints = {3, 23, 24, 25, 28, 31})
  void theSuccessorDoesNotDependOnTheViewAtWhichATermEnds(int viewOffset) {
    startCluster();
    SimulatedNode leader = cluster.getLeader();
    int successorIndex = cluster.getSchedule().getLeader(Views.getWindow(getView()) + 1);
    submitForWindows(2);
    submitUntil(() -> getView() % Views.WINDOW_LENGTH >= viewOffset);
    long endMs = cluster.getWallTimeMs();

    leader.pause();

    submitUntil(
        () ->
            cluster.getInvariants().getBlocks().getLast().header().leaderIndex()
                != leader.getIndex());
    Block first = cluster.getInvariants().getBlocks().getLast();
    assertEquals(successorIndex, first.header().leaderIndex());
    long gapMs = cluster.getBuildTimeMs(first) - endMs;
    assertTrue(gapMs < 500, "no block for " + gapMs + " ms");
  }

  /**
   * With {@code feignsHandover}, the leader sends only that node a nullify vote in each window.
   * That case ends in a renewal view, after which the successor waits 200 ms for a finalization.
   */
  @ParameterizedTest(name = "usesRelays={0}, feignsHandover={1}")
  @CsvSource({"false, false, 2200", "true, false, 2500", "true, true, 2700"})
  void oneNodeEndsALongTermThatOmitsItsProposal(
      boolean usesRelays, boolean feignsHandover, int maxDelayMs) {
    Behavior censor =
        new Behavior() {
          @Override
          public void receive(NodeProcess process, String peerId, Message message) {
            boolean isOmitted =
                Messages.listProposals(message).stream()
                    .anyMatch(signed -> signed.proposal().key().equals("omitted"));
            if (!isOmitted && !(message instanceof Message.Objection)) {
              process.deliver(peerId, message);
            }
          }
        };
    start(createOptions(1, 9).setBehavior(0, censor).setConfig(Configs.create(usesRelays)));
    rotateLeaderUntil(leader -> !leader.isHonest() && !isNextLeader(leader));
    submitForWindows(4);
    assertEquals(0, cluster.getLeader().getIndex());
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "omitted", "1", LIFETIME);
    long startMs = cluster.getWallTimeMs();

    cluster.getNode(8).execute(replica -> replica.submitProposal(proposal));

    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    submitUntil(
        () -> {
          if (feignsHandover) {
            long lastView = Views.getLastView(Views.getWindow(getView()) + 1);
            adversary
                .process()
                .transmit(List.of("n0008"), adversary.signVote(Statement.createNullify(lastView)));
          }
          return client.findOutcome(proposal).isPresent();
        });
    assertOutcome(Outcome.PASSED, proposal);
    long delayMs = cluster.getWallTimeMs() - startMs;
    assertTrue(delayMs <= maxDelayMs, "the proposal took " + delayMs + " ms");
  }

  /** Returns how long a leader that delays all inputs keeps its term, up to 14 s. */
  private long measureDelayingTermMs(int delayMs, boolean feignsBacklog) {
    boolean[] isActive = {false};
    Behavior delayer =
        new Behavior() {
          @Override
          public void receive(NodeProcess process, String peerId, Message message) {
            boolean isInput =
                message instanceof Message.InputSubmission
                    || message instanceof Message.InputEscalation
                    || message instanceof Message.Records;
            if (isActive[0] && isInput) {
              process.schedule(delayMs, () -> process.deliver(peerId, message));
            } else if (!(message instanceof Message.Objection)) {
              process.deliver(peerId, message);
            }
          }
        };
    start(createOptions(1, 4).setBehavior(0, delayer).setConfig(Configs.createWithInterval(100)));
    rotateLeaderUntil(leader -> !leader.isHonest() && !isNextLeader(leader));
    cluster.getNode(0).setClockOffsetMs(feignsBacklog ? -500 : 0);
    isActive[0] = true;
    long startMs = cluster.getWallTimeMs();
    // Its own proposals keep the cluster from being idle.
    for (int count = 0; count < 350 && !cluster.getLeader().isHonest(); count++) {
      for (int index = 0; index < (feignsBacklog && count < 25 ? 4 : 1); index++) {
        SignedProposal own =
            client.createProposal(
                ProposalType.DISPATCH_RULE,
                "key",
                "1".repeat(feignsBacklog ? 16_000 : 1),
                LIFETIME);
        cluster.getNode(0).execute(replica -> replica.submitProposal(own));
      }
      cluster.advanceTime(Duration.ofMillis(40));
    }
    return cluster.getWallTimeMs() - startMs;
  }

  @ParameterizedTest(name = "delayMs={0}, feignsBacklog={1}")
  @CsvSource({"1050, false", "3000, true"})
  void aLeaderThatDelaysEveryInputLosesItsTermAfterTenSeconds(int delayMs, boolean feignsBacklog) {
    long termMs = measureDelayingTermMs(delayMs, feignsBacklog);
    assertTrue(termMs > 10_000 && termMs < 13_000, "the term lasted " + termMs + " ms");
  }

  @ParameterizedTest(name = "delayMs={0}, feignsBacklog={1}")
  @CsvSource({"400, false", "1000, true"})
  @Tag("known-issue")
  void knownIssueALeaderThatDelaysEveryInputALittleKeepsItsTerm(
      int delayMs, boolean feignsBacklog) {
    assertEquals(
        14_000, measureDelayingTermMs(delayMs, feignsBacklog), "once this is fixed, expect less");
  }

  @Test
  void aRestartedNodeEndsATermThatOmitsItsFence() {
    boolean[] isActive = {false};
    Behavior censor =
        new Behavior() {
          @Override
          public void receive(NodeProcess process, String peerId, Message message) {
            if (!isActive[0]
                || !(peerId.equals("n0008") || message instanceof Message.InputEscalation)) {
              process.deliver(peerId, message);
            }
          }
        };
    start(createOptions(1, 9).setBehavior(0, censor));
    rotateLeaderUntil(leader -> !leader.isHonest() && !isNextLeader(leader));
    submitForWindows(2);
    isActive[0] = true;
    SimulatedNode node = cluster.getNode(8);
    node.crash();
    long startMs = cluster.getWallTimeMs();

    node.start();

    submitUntil(() -> node.getStatus().phase() == ReplicaStatus.Phase.READY);
    long delayMs = cluster.getWallTimeMs() - startMs;
    assertTrue(delayMs < 5_000, "the node was ready after " + delayMs + " ms");
  }

  @Test
  void anObjectionThatOneFollowerGetsCausesAHandoverAndNoTimeout() {
    startCluster();
    submitForWindows(2);
    SimulatedNode leader = cluster.getLeader();
    long nullifiedCount = countNullifiedWindows(leader);
    Message objection = new Message.Objection(0, Views.getWindow(getView()));

    getFollowers().getFirst().execute(replica -> replica.onMessage("n0001", objection));

    submitForWindows(1);
    assertNotEquals(leader, cluster.getLeader());
    assertEquals(nullifiedCount, countNullifiedWindows(leader));
  }

  @Test
  void theSuccessorKeepsTheProposalsOfABlockThatIsAbandoned() {
    startCluster();
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode successor = getSuccessor();
    SimulatedNode node =
        getFollowers().stream().filter(other -> !other.equals(successor)).findFirst().orElseThrow();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(message instanceof Message.BlockProposal)
                    || (sender.equals(leader) && receiver.equals(successor)));
    List<SignedProposal> proposals =
        Stream.generate(() -> client.createProposal(ProposalType.DISPATCH_RULE, "k", "1", LIFETIME))
            .limit(40)
            .toList();
    node.execute(replica -> proposals.forEach(replica::submitProposal));
    cluster.advanceTime(Duration.ofMillis(80));
    long height = getCommittedHeight();
    long crashMs = cluster.getWallTimeMs();

    leader.crash();
    cluster.getNetwork().heal();
    for (SimulatedNode follower : getFollowers()) {
      follower.setSignerDelayMs(60); // The proposals reach the successor before the nullification.
      follower.execute(replica -> replica.onPeerDisconnected(leader.getId()));
    }

    cluster.runUntil("a commit", TIMEOUT, () -> getCommittedHeight() > height);
    Block first = cluster.getInvariants().getBlocks().get((int) height);
    assertEquals(successor.getIndex(), first.header().leaderIndex());
    assertEquals(Set.copyOf(proposals), Set.copyOf(first.listProposals()));
    assertTrue(
        cluster.getBuildTimeMs(first) - crashMs < 200,
        "built after " + (cluster.getBuildTimeMs(first) - crashMs) + " ms");
  }

  /**
   * Ends a term in its renewal views, and delays the nullification of the following void window by
   * 300 ms. The successor gets no finalization of those views until {@code hiddenMs} after that
   * window starts, and none by its own request. Returns whether it proposed in that window.
   */
  private boolean proposesInVoidWindow(long hiddenMs) {
    startCluster();
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode successor = getSuccessor();
    long voidWindow = Views.getWindow(getView()) + 1;
    long[] voidStartMs = {Long.MAX_VALUE};
    boolean[] hasProposed = {false};
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              long nowMs = cluster.getWallTimeMs();
              if (Views.getWindow(sender.getStatus().view()) >= voidWindow) {
                voidStartMs[0] = Math.min(voidStartMs[0], nowMs);
              }
              if (message instanceof Message.Vote vote && vote.statement().window() == voidWindow) {
                return nowMs - voidStartMs[0] >= 300;
              }
              if (message instanceof Message.BlockProposal proposal) {
                hasProposed[0] |=
                    proposal.block().block().header().leaderIndex() == successor.getIndex()
                        && Views.getWindow(proposal.block().block().view()) == voidWindow;
              }
              long voidMs = nowMs - voidStartMs[0];
              if (sender.equals(successor) && message instanceof Message.CertificateRequest) {
                return voidMs >= 300;
              }
              return !receiver.equals(successor)
                  || voidMs >= (message instanceof Message.Certificates ? hiddenMs : 300)
                  || !carriesRenewal(message);
            });
    submitUntil(() -> getView() % Views.WINDOW_LENGTH >= 25);
    cluster.advanceTime(Duration.ofMillis(150));

    leader.execute(Replica::yieldLeadership);

    submitUntil(
        () -> Views.getWindow(cluster.getInvariants().getBlocks().getLast().view()) >= voidWindow);
    Block first = cluster.getInvariants().getBlocks().getLast();
    assertEquals(successor.getIndex(), first.header().leaderIndex());
    assertEquals(voidWindow + 1, Views.getWindow(first.view()));
    return hasProposed[0];
  }

  private static boolean carriesRenewal(Message message) {
    return Messages.listStatements(message).stream()
        .anyMatch(
            statement ->
                statement.kind() == VoteKind.FINALIZE && Terms.isRenewalView(statement.view()));
  }

  @Test
  void theSuccessorLearnsOfAVoidWindowFromTheOtherNodes() {
    assertFalse(proposesInVoidWindow(0));
  }

  @Test
  @Tag("known-issue")
  void knownIssueASuccessorThatLearnsOfAVoidWindowLateProposesInIt() {
    assertTrue(proposesInVoidWindow(300), "once this is fixed, expect false");
  }

  /**
   * Ends a term in its renewal views, and delays the nullification of the void window by {@code
   * voidMs}. The node with the second draw lacks the finalizations of those views, so it takes the
   * window after the void one for its own. Returns whether it proposed there.
   */
  private boolean proposesAfterVoidWindow(long voidMs) {
    startCluster();
    rotateLeaderUntil(
        _ ->
            LongStream.range(0, 3)
                    .map(offset -> Views.getWindow(getView()) + offset)
                    .map(cluster.getSchedule()::getLeader)
                    .distinct()
                    .count()
                == 3);
    SimulatedNode leader = cluster.getLeader();
    long nextWindow = Views.getWindow(getView()) + 2;
    SimulatedNode second = cluster.getNode(cluster.getSchedule().getLeader(nextWindow));
    long[] voidStartMs = {Long.MAX_VALUE};
    boolean[] hasProposed = {false};
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> {
              long nowMs = cluster.getWallTimeMs();
              if (message instanceof Message.Vote vote
                  && vote.statement().window() == nextWindow - 1) {
                voidStartMs[0] = Math.min(voidStartMs[0], nowMs);
                return nowMs - voidStartMs[0] >= voidMs;
              }
              hasProposed[0] |=
                  message instanceof Message.BlockProposal proposal
                      && proposal.block().block().header().leaderIndex() == second.getIndex()
                      && Views.getWindow(proposal.block().block().view()) == nextWindow;
              return !receiver.equals(second)
                  || nowMs - voidStartMs[0] >= 1_000
                  || !carriesRenewal(message);
            });
    submitUntil(() -> getView() % Views.WINDOW_LENGTH >= 26);

    leader.execute(Replica::yieldLeadership);
    cluster.advanceTime(Duration.ofMillis(80));
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    second.execute(replica -> replica.submitProposal(proposal));

    submitForWindows(3);
    return hasProposed[0];
  }

  @Test
  void theLeaderAfterTheSuccessorAwaitsAPendingRenewalToo() {
    assertFalse(proposesAfterVoidWindow(0));
  }

  @Test
  @Tag("known-issue")
  void knownIssueTheLeaderAfterTheSuccessorProposesIfItLearnsOfAVoidWindowLate() {
    assertTrue(proposesAfterVoidWindow(150), "once this is fixed, expect false");
  }

  private SimulatedNode getSuccessor() {
    return cluster.getNodes().stream().filter(this::isNextLeader).findFirst().orElseThrow();
  }

  @Test
  void theLeaderOfABoundaryBlockLeadsTheNextEpoch() {
    startCluster();
    SimulatedNode leader = cluster.getLeader();
    for (int epochNumber = 1; epochNumber <= 4; epochNumber++) {
      client.submitWeightChange(cluster.getNode(epochNumber), 11, LIFETIME);
      runUntilEpoch(epochNumber);
      advanceSeconds(1);
      assertEquals(leader, cluster.getLeader());
    }
  }

  @Test
  void aBusyNodeWithMostOfTheClientsHandsOver() {
    start(createOptions(1, 10).setCosts(CostModel.ONE_CORE));
    rotateUntilSuccessorDiffers();
    submitForWindows(3);
    SimulatedNode leader = cluster.getLeader();
    long nullifiedCount = countNullifiedWindows(leader);

    for (int count = 0; count < 3_000 && cluster.getLeader().equals(leader); count++) {
      SignedProposal proposal =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
      leader.execute(replica -> replica.submitProposal(proposal));
      cluster.advanceTime(Duration.ofMillis(1));
    }

    assertNotEquals(leader, cluster.getLeader());
    assertEquals(
        Optional.of("it serves a large share of the clients"), leader.getStatus().declineReason());
    assertEquals(nullifiedCount, countNullifiedWindows(leader));
  }

  @Test
  void theBlockIntervalGrowsWithTheLoad() {
    start(createOptions(1, 4).setCosts(CostModel.ONE_CORE));
    long fastMs = measureWindowMs();
    cluster.getNodes().forEach(node -> Slowdowns.setCpuPercent(node, 15));
    long slowMs = measureWindowMs();

    assertTrue(fastMs < 40 * Views.WINDOW_LENGTH, "a window took " + fastMs + " ms");
    assertTrue(slowMs > fastMs * 5 / 4, "windows took " + fastMs + " and " + slowMs + " ms");
  }

  private long measureWindowMs() {
    submitForWindows(3);
    long startMs = cluster.getWallTimeMs();
    submitForWindows(1);
    return cluster.getWallTimeMs() - startMs;
  }

  @Test
  void emptyBlocksRenewNoTerm() {
    start(createOptions(1, 7).setBehavior(0, new StallingLeader()));
    while (cluster.getLeader().isHonest()) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      cluster.advanceTime(Duration.ofMillis(200));
    }
    long height = getCommittedHeight();
    long window = Views.getWindow(getView());

    cluster.runUntil(
        "the term ends", Duration.ofMillis(2_500), () -> Views.getWindow(getView()) > window);
    assertTrue(getCommittedHeight() > height + 2);
  }

  @ParameterizedTest(name = "isSlow={0}")
  @ValueSource(booleans = {false, true})
  void aSlowNodeWaitsLongerBeforeItObjects(boolean isSlow) {
    startCluster();
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode node = getFollowers().getLast();
    node.setSignerDelayMs(isSlow ? 300 : 0);
    submitForWindows(2);
    assertEquals(isSlow, node.getStatus().declineReason().isPresent());
    long healMs = cluster.getWallTimeMs() + 900;
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                !sender.equals(node)
                    || Messages.listProposals(message).isEmpty()
                    || cluster.getWallTimeMs() >= healMs);
    cluster.getNetwork().setSendDelayMs(node, 350);

    submitForWindows(2);

    assertEquals(isSlow, cluster.getLeader().equals(leader));
  }

  /** Returns the number of refusals. */
  private int submitAsOneMember(SimulatedNode node, int countPerStep, Duration duration) {
    int[] refusedCount = {0};
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += 10) {
      List<SignedProposal> proposals =
          Stream.generate(
                  () -> client.createProposal(ProposalType.DISPATCH_RULE, "k", "1", LIFETIME))
              .filter(
                  signed -> signed.proposal().memberId().equals(SimulatedCluster.formatMemberId(0)))
              .limit(countPerStep)
              .toList();
      node.execute(
          replica ->
              proposals.forEach(
                  signed -> replica.submitProposal(signed).ifPresent(_ -> refusedCount[0]++)));
      cluster.advanceTime(Duration.ofMillis(10));
    }
    return refusedCount[0];
  }

  @Test
  void aMemberThatFloodsEndsNoTerm() {
    start(createOptions(1, 4).setConfig(Configs.createWithInterval(150)));
    rotateUntilSuccessorDiffers();
    long window = Views.getWindow(getView());

    int refusedCount = submitAsOneMember(getFollowers().getFirst(), 25, Duration.ofSeconds(4));

    assertTrue(refusedCount > 0);
    assertEquals(
        window, cluster.getSchedule().getTerms().getTermWindow(Views.getWindow(getView())));
  }

  @Test
  void aLeaderThatThrottlesAMemberLosesItsTerm() {
    Queue<SignedProposal> heldProposals = new ArrayDeque<>();
    Set<Digest> seenIds = new HashSet<>();
    Behavior throttler =
        new Behavior() {
          @Override
          public void onStart(NodeProcess process) {
            process.schedule(5, () -> onStart(process));
            if (!heldProposals.isEmpty()) {
              Inputs inputs = Inputs.ofProposals(List.of(heldProposals.remove()));
              process.deliver("n0001", new Message.InputSubmission(0, inputs));
            }
          }

          @Override
          public void receive(NodeProcess process, String peerId, Message message) {
            if (message instanceof Message.InputSubmission(_, Inputs inputs)
                && !inputs.proposals().isEmpty()) {
              inputs.proposals().stream()
                  .filter(signed -> seenIds.add(signed.id()))
                  .forEach(heldProposals::add);
            } else {
              process.deliver(peerId, message);
            }
          }
        };
    start(createOptions(1, 4).setBehavior(0, throttler));
    rotateLeaderUntil(leader -> !leader.isHonest() && !isNextLeader(leader));
    assertEquals(0, submitAsOneMember(cluster.getNode(1), 2, Duration.ofSeconds(7)));
    assertEquals(0, cluster.getLeader().getIndex());

    int refusedCount = submitAsOneMember(cluster.getNode(1), 3, Duration.ofSeconds(5));

    assertTrue(refusedCount < 140, refusedCount + " refusals");
    assertNotEquals(0, cluster.getLeader().getIndex());
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void aNodeThatLacksTheHeadersOfTheCycleVotesForTheSuccessor(long seed) {
    start(createOptions(seed, 4));
    rotateUntilSuccessorDiffers();
    SimulatedNode node =
        getFollowers().stream().filter(other -> !isNextLeader(other)).findFirst().orElseThrow();
    node.crash();
    submitForWindows(5);
    node.importCheckpoint(cluster.getLeader());
    node.start();
    submitUntil(() -> node.getStatus().phase() == ReplicaStatus.Phase.READY);
    submitForWindows(2);
    advanceSeconds(1);
    rotateLeaderUntil(
        leader -> !leader.equals(node) && !isNextLeader(leader) && !isNextLeader(node));
    long startMs = cluster.getWallTimeMs();

    cluster.getLeader().crash();
    assertProposalPasses();

    long delayMs = cluster.getWallTimeMs() - startMs;
    assertTrue(delayMs < 1_500, "the proposal took " + delayMs + " ms");
  }

  @ParameterizedTest(name = "viewOffset={0}")
  @ValueSource(ints = {4, 14, 20})
  void aRestartUnderLoadEndsNoTerm(int viewOffset) {
    startCluster();
    submitForWindows(2);
    submitUntil(() -> getView() % Views.WINDOW_LENGTH >= viewOffset);
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode node = getFollowers().getFirst();
    node.crash();
    long startMs = cluster.getWallTimeMs();

    node.start();

    submitUntil(() -> node.getStatus().phase() == ReplicaStatus.Phase.READY);
    long delayMs = cluster.getWallTimeMs() - startMs;
    assertTrue(delayMs < 2_500, "the node was ready after " + delayMs + " ms");
    assertEquals(leader, cluster.getLeader());
  }

  @Test
  void inABacklogATermThatOmitsAnInputLastsFiveSeconds() {
    start(createOptions(1, 4));
    rotateUntilSuccessorDiffers();
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode node = getFollowers().getFirst();
    SimulatedNode busyNode = getFollowers().getLast();
    // The node sees every commit this much later after the block's time.
    node.setClockOffsetMs(500);
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(sender.equals(node)
                    && receiver.equals(leader)
                    && !Messages.listProposals(message).isEmpty()));
    SignedProposal omitted =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    node.execute(replica -> replica.submitProposal(omitted));
    long startMs = cluster.getWallTimeMs();

    for (int count = 0; count < 700 && client.findOutcome(omitted).isEmpty(); count++) {
      SignedProposal large =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1".repeat(16_000), LIFETIME);
      busyNode.execute(replica -> replica.submitProposal(large));
      cluster.advanceTime(Duration.ofMillis(10));
    }

    long delayMs = cluster.getWallTimeMs() - startMs;
    assertTrue(delayMs > 5_000 && delayMs < 6_000, "the proposal took " + delayMs + " ms");
  }

  @ParameterizedTest(name = "isChangeLate={0}")
  @CsvSource({"false, 1250, 2200", "true, 5000, 6000"})
  void onlyALateChangeOfLeaderStartsABacklog(boolean isChangeLate, int minDelayMs, int maxDelayMs) {
    SimulatedNode node = changeLeaderUnderLoad(isChangeLate, () -> true);
    SignedProposal omitted =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    long startMs = cluster.getWallTimeMs();

    node.execute(replica -> replica.submitProposal(omitted));

    submitLargeProposalsUntil(() -> client.findOutcome(omitted).isPresent());
    long delayMs = cluster.getWallTimeMs() - startMs;
    assertTrue(
        delayMs > minDelayMs && delayMs < maxDelayMs, "the proposal took " + delayMs + " ms");
  }

  @Test
  void aBacklogLastsWhileInputsAreOverdue() {
    boolean[] isDropped = {true};
    SimulatedNode node = changeLeaderUnderLoad(true, () -> isDropped[0]);
    SimulatedNode leader = cluster.getLeader();

    // Each arrives with its second resend, after 3.3 s, so the last is overdue beyond the first 5
    // s.
    for (int count = 0; count < 2; count++) {
      SignedProposal delayed =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
      long healMs = cluster.getWallTimeMs() + 2_000;
      isDropped[0] = true;
      node.execute(replica -> replica.submitProposal(delayed));
      submitLargeProposalsUntil(() -> cluster.getWallTimeMs() >= healMs);
      isDropped[0] = false;
      submitLargeProposalsUntil(() -> client.findOutcome(delayed).isPresent());
    }

    assertEquals(leader, cluster.getLeader());
  }

  /**
   * Replaces the leader of large blocks, after a timeout if {@code isLate}. Returns a node whose
   * submissions to the successor are dropped while {@code isDropped} holds.
   */
  private SimulatedNode changeLeaderUnderLoad(boolean isLate, BooleanSupplier isDropped) {
    start(createOptions(1, 9));
    rotateUntilSuccessorDiffers();
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode successor = getSuccessor();
    List<SimulatedNode> others =
        getFollowers().stream().filter(other -> !other.equals(successor)).toList();
    SimulatedNode node = others.getFirst();
    loadedNode = others.getLast();
    long changeMs = cluster.getWallTimeMs() + 500;
    submitLargeProposalsUntil(() -> cluster.getWallTimeMs() >= changeMs);
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(sender.equals(node)
                    && receiver.equals(successor)
                    && !Messages.listProposals(message).isEmpty()
                    && isDropped.getAsBoolean()));
    if (isLate) {
      leader.pause();
      cluster.advanceTime(Duration.ofMillis(400));
    } else {
      leader.execute(Replica::yieldLeadership);
    }
    submitLargeProposalsUntil(() -> cluster.getLeader().equals(successor));
    return node;
  }

  private void submitLargeProposalsUntil(BooleanSupplier isDone) {
    for (int count = 0; !isDone.getAsBoolean(); count++) {
      assertTrue(count < 700, "the condition does not hold after 7 s");
      SignedProposal large =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1".repeat(16_000), LIFETIME);
      loadedNode.execute(replica -> replica.submitProposal(large));
      cluster.advanceTime(Duration.ofMillis(10));
    }
  }

  @Test
  void aRestartedNodeKnowsTheSuccessors() {
    startCluster();
    submitForWindows(2);
    cluster.getLeader().execute(Replica::yieldLeadership);
    submitForWindows(3);
    advanceSeconds(1);
    SimulatedNode node = getFollowers().getFirst();
    Schedule expected = node.getProcess().getReplica().getSchedule();
    long window = Views.getWindow(getView());
    assertTrue(window < Terms.CYCLE_WINDOW_COUNT);

    node.crash();
    node.start();

    Schedule restored = node.getProcess().getReplica().getSchedule();
    assertEquals(
        LongStream.range(window, window + 7).mapToObj(expected::getLeader).toList(),
        LongStream.range(window, window + 7).mapToObj(restored::getLeader).toList());
  }
}
