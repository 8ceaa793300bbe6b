package coop.cirrane.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When leaders change, what a change costs, and what cannot bring one about. */
class LeaderChangeTest extends ClusterTest {
  private static final int MIN_TIMEOUT_MS = ReplicaConfig.DEFAULT.viewTimeoutMs();

  private boolean isFaultActive;
  private long initialNullifiedCount;

  /** The values make each block too large for half of the block interval. */
  private void submitFor(Duration duration) {
    String value = "1".repeat(1_500);
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += 10) {
      client.submit(ProposalType.DISPATCH_RULE, "key", value, LIFETIME);
      cluster.advanceTime(Duration.ofMillis(10));
    }
  }

  /** Like {@link #submitFor}, and one node objects to every term. */
  private void submitAndObjectFor(Duration duration) {
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += 10) {
      objectToTerm();
      submitFor(Duration.ofMillis(10));
    }
  }

  private long getWindow() {
    return Views.getWindow(cluster.getNewestStatus().view());
  }

  private long countNullifiedWindows() {
    return countNullifiedWindows(cluster.getActiveNodes().getLast()) - initialNullifiedCount;
  }

  /** Returns the time from the previous block to each first block of a window. */
  private List<Long> listHandoffGapsMs(long fromHeight) {
    List<Block> blocks = cluster.getInvariants().getBlocks();
    return IntStream.range((int) fromHeight + 1, blocks.size())
        .filter(index -> Views.isWindowStart(blocks.get(index).view()))
        .mapToObj(
            index ->
                cluster.getBuildTimeMs(blocks.get(index))
                    - cluster.getBuildTimeMs(blocks.get(index - 1)))
        .toList();
  }

  /**
   * A term ends before its renewal at 45 and 55 ms, and otherwise by its time. A notarization takes
   * up to the longest round trip, of 70 ms, and three syncs.
   */
  @ParameterizedTest(name = "blockIntervalMs={0}")
  @CsvSource({"45, 80", "55, 80", "100, 100"})
  void aChangeOfLeaderTakesNoLongerThanOneNotarization(int blockIntervalMs, long maxGapMs) {
    start(createOptions(1, 9).setConfig(Configs.createWithInterval(blockIntervalMs)));
    long height = getCommittedHeight();

    submitAndObjectFor(Duration.ofSeconds(10));

    List<Long> gapsMs = listHandoffGapsMs(height);
    assertTrue(gapsMs.size() >= 6 && Collections.max(gapsMs) <= maxGapMs, "gaps in ms: " + gapsMs);
    assertEquals(0, countNullifiedWindows());
  }

  /** Unlike the gap between the blocks, this bound excludes the wait for the notarization. */
  @ParameterizedTest(name = "blockIntervalMs={0}")
  @CsvSource({"45, 55", "55, 55", "100, 100"})
  void aNewLeaderWaitsForNothingButItsWindow(int blockIntervalMs, long maxGapMs) {
    start(createOptions(1, 9).setConfig(Configs.createWithInterval(blockIntervalMs)));
    int height = (int) getCommittedHeight();
    Table<Integer, Long, Long> entryTimesMs = HashBasedTable.create();
    recordWindowEntries(entryTimesMs);

    submitAndObjectFor(Duration.ofSeconds(10));

    List<Block> blocks = cluster.getInvariants().getBlocks();
    List<Long> delaysMs = new ArrayList<>();
    for (int index = height + 1; index < blocks.size(); index++) {
      BlockHeader header = blocks.get(index).header();
      if (Views.isWindowStart(header.view())) {
        long entryMs =
            requireNonNull(entryTimesMs.get(header.leaderIndex(), Views.getWindow(header.view())));
        long dueMs = cluster.getBuildTimeMs(blocks.get(index - 1)) + maxGapMs;
        delaysMs.add(cluster.getBuildTimeMs(blocks.get(index)) - Math.max(entryMs, dueMs));
      }
    }
    assertTrue(delaysMs.size() >= 6 && Collections.max(delaysMs) <= 0, "delays in ms: " + delaysMs);
  }

  /** Polls each millisecond for the wall time at which a node index first is in a window. */
  private void recordWindowEntries(Table<Integer, Long, Long> entryTimesMs) {
    for (SimulatedNode node : cluster.getNodes()) {
      entryTimesMs
          .row(node.getIndex())
          .putIfAbsent(Views.getWindow(node.getStatus().view()), cluster.getWallTimeMs());
    }
    cluster.getEvents().schedule(1, () -> recordWindowEntries(entryTimesMs));
  }

  /** Returns the longest time between two blocks after {@code fromHeight}. */
  private long measureMaxGapMs(long fromHeight) {
    List<Block> blocks = cluster.getInvariants().getBlocks();
    return IntStream.range((int) fromHeight, blocks.size())
        .mapToLong(
            index ->
                cluster.getBuildTimeMs(blocks.get(index))
                    - cluster.getBuildTimeMs(blocks.get(index - 1)))
        .max()
        .orElseThrow();
  }

  /** Runs load until a window has just begun whose leader is not one of its next two successors. */
  private SimulatedNode startLoad(long seed) {
    start(createOptions(seed, 9).setConfig(Configs.createWithInterval(45)));
    rotateUntilDistinctLeaders(3);
    long window = getWindow() + 2;
    while (getWindow() < window) {
      submitFor(Duration.ofMillis(10));
    }
    return cluster.getLeader();
  }

  private void rotateUntilDistinctLeaders(int count) {
    rotateLeaderUntil(
        _ ->
            LongStream.range(getWindow(), getWindow() + count)
                    .map(cluster.getSchedule()::getLeader)
                    .distinct()
                    .count()
                == count);
    initialNullifiedCount = countNullifiedWindows(cluster.getActiveNodes().getLast());
  }

  @ParameterizedTest(name = "seed={0}, delayMs={1}")
  @CsvSource({"1, 300", "2, 500", "3, 700", "4, 900"})
  void aLeaderThatStallsUnderLoadIsReplacedBeforeTheTimeout(long seed, int delayMs) {
    SimulatedNode leader = startLoad(seed);
    submitFor(Duration.ofMillis(delayMs));
    long height = getCommittedHeight();
    leader.pause();
    submitFor(Duration.ofSeconds(1));

    long gapMs = measureMaxGapMs(height);
    assertTrue(gapMs < 350, "no block for " + gapMs + " ms");
    assertEquals(1, countNullifiedWindows());
  }

  @Test
  void aLeaderWhoseBlocksAreLostIsNotTakenForStalled() {
    startLoad(1);
    submitFor(Duration.ofMillis(300));
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.BlockProposal));
    submitFor(Duration.ofMillis(700));
    assertEquals(0, countNullifiedWindows());
  }

  @Test
  void aHeartbeatThatBringsTheLastNotarizationIsNotOwedAgain() {
    SimulatedNode leader = startLoad(1);
    submitFor(Duration.ofMillis(300));
    Set<Integer> nullifyingIndexes = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (carries(message, VoteKind.NULLIFY)) {
                nullifyingIndexes.add(sender.getIndex());
              }
              return receiver.equals(leader)
                  || message instanceof Message.Vote
                  || message instanceof Message.Status;
            });
    submitFor(Duration.ofMillis(600));
    assertEquals(Set.of(), nullifyingIndexes);
  }

  @ParameterizedTest(name = "workMs={0}")
  @ValueSource(ints = {100, 600, 1_100})
  void aWindowThatItsLeaderEndsEarlyCountsAsNullified(int workMs) {
    SimulatedNode leader = startLoad(1);
    submitFor(Duration.ofMillis(workMs));
    leader.execute(Replica::yieldLeadership);
    submitFor(Duration.ofMillis(500));
    assertEquals(1, countNullifiedWindows());
  }

  @Test
  void threeAbsentLeadersInARowCostNoTimeout() {
    start(createOptions(1, 13).setConfig(Configs.createWithInterval(70)));
    Schedule schedule = cluster.getSchedule();
    rotateUntilDistinctLeaders(6);
    long window = getWindow() + 2;
    SimulatedNode successor = cluster.getNode(schedule.getLeader(window + 3));
    LongStream.range(window, window + 3)
        .forEach(absent -> cluster.getNode(schedule.getLeader(absent)).pause());
    long height = getCommittedHeight() + 1;
    submitAndObjectFor(Duration.ofMillis(4_500));

    long gapMs = measureMaxGapMs(height);
    assertTrue(gapMs < 350, "no block for " + gapMs + " ms");
    assertEquals(initialNullifiedCount + 3, countNullifiedWindows(successor));
  }

  /** It misses the nullification when that forms, and its own requests reach no holder. */
  @Test
  void aLeaderGetsTheCertificateThatStartsItsWindowFromWaitingNodes() {
    start(createOptions(1, 7));
    rotateLeaderUntil(leader -> !isNextLeader(leader));
    long window = getWindow() + 1;
    SimulatedNode successor = cluster.getNode(cluster.getSchedule().getLeader(window));
    long healMs = cluster.getWallTimeMs() + 170;
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(sender.equals(successor) && message instanceof Message.CertificateRequest)
                    && !(receiver.equals(successor)
                        && carries(message, VoteKind.NULLIFY)
                        && cluster.getWallTimeMs() < healMs));
    cluster.getLeader().execute(Replica::yieldLeadership);
    SignedProposal proposal = createProposal(LIFETIME);
    Message escalation = new Message.InputEscalation(0, Inputs.ofProposals(List.of(proposal)));
    cluster
        .getNodes()
        .forEach(node -> node.execute(replica -> replica.onMessage(successor.getId(), escalation)));
    successor.execute(replica -> replica.submitProposal(proposal));

    assertOutcome(Outcome.PASSED, proposal);
    assertEquals(
        window, Views.getWindow(getPage(successor, proposal).batch().openingHeader().view()));
  }

  /** No other node has work, so only the successor's silence shows that it lacks something. */
  @Test
  void aSilentLeaderGetsTheCertificateThatStartsItsWindowBeforeItsTimeout() {
    start(createOptions(1, 7));
    rotateLeaderUntil(leader -> !isNextLeader(leader));
    advanceSeconds(1);
    long window = getWindow() + 1;
    SimulatedNode successor = cluster.getNode(cluster.getSchedule().getLeader(window));
    long healMs = cluster.getWallTimeMs() + 170;
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(sender.equals(successor) && message instanceof Message.CertificateRequest)
                    && !(receiver.equals(successor)
                        && carries(message, VoteKind.NULLIFY)
                        && (cluster.getWallTimeMs() < healMs
                            || !(message instanceof Message.Certificates))));

    cluster.getLeader().execute(Replica::yieldLeadership);
    advanceSeconds(2);

    assertEquals(window, Views.getWindow(successor.getStatus().view()));
    assertEquals(window, getWindow());
  }

  @Test
  void theEndOfALoadReplacesNoLeader() {
    startLoad(1);
    submitFor(Duration.ofMillis(300));
    advanceSeconds(3);
    assertEquals(0, countNullifiedWindows());
  }

  @Test
  void aLeaderThatIsMuchSlowerThanItsPredecessorsHandsOver() {
    SimulatedNode leader = startLoad(1);
    long window = getWindow();
    leader.setSignerDelayMs(90);
    submitFor(Duration.ofMillis(900));

    assertEquals(window + 1, getWindow());
    assertEquals(1, countNullifiedWindows());
  }

  @Test
  void lateNotarizationsMakeBlocksFewerAndReplaceNoLeader() {
    start(createOptions(1, 7).setConfig(Configs.createWithInterval(45)));
    cluster.getNodes().forEach(node -> cluster.getNetwork().setSendDelayMs(node, 150));
    submitFor(Duration.ofSeconds(1));
    long height = getCommittedHeight();

    submitFor(Duration.ofSeconds(6));

    long blockCount = getCommittedHeight() - height;
    assertTrue(blockCount > 40 && blockCount < 90, "blocks in 6 s: " + blockCount);
    assertEquals(0, countNullifiedWindows());
  }

  @Test
  void aFaultyLeaderVoidsNoWindowOfItsSuccessors() {
    Set<Long> lastBlockWindows = new HashSet<>();
    Behavior spoiler =
        new Behavior() {
          @Override
          public void send(NodeProcess process, List<String> peerIds, Message message) {
            if (message instanceof Message.BlockProposal proposal
                && isLastViewBeforeRenewal(proposal.block().block().view())) {
              long window = Views.getWindow(proposal.block().block().view());
              String successorId = new Adversary(process).getLeaderId(window + 1);
              List<String> otherIds = new ArrayList<>(new Adversary(process).getPeerIds());
              if (otherIds.remove(successorId) && lastBlockWindows.add(window)) {
                process.transmit(List.of(successorId), message);
                process.transmit(otherIds, new Message.Decline(0, window));
              }
            } else {
              process.transmit(peerIds, message);
            }
          }
        };
    start(new ClusterOptions(2, List.of(30, 14, 14, 14, 14, 14)).setBehavior(0, spoiler));

    while (getWindow() < 24) {
      submitAndObjectFor(Duration.ofMillis(100));
    }

    Set<Long> lostWindows = new HashSet<>();
    lastBlockWindows.stream()
        .filter(window -> window < 22)
        .forEach(window -> lostWindows.add(window + 1));
    assertTrue(lostWindows.size() >= 3, "attempts: " + lostWindows);
    cluster
        .getInvariants()
        .getBlocks()
        .forEach(block -> lostWindows.remove(Views.getWindow(block.view())));
    assertEquals(Set.of(), lostWindows);
  }

  private static boolean isLastViewBeforeRenewal(long view) {
    return !Terms.isRenewalView(view) && Terms.isRenewalView(view + 1);
  }

  @Test
  void isolatedFailuresBetweenShortWindowsDoNotRaiseTheTimeout() {
    ClusterOptions options = new ClusterOptions(5, List.of(11, 11, 11, 22, 22, 23));
    for (int index = 0; index < 3; index++) {
      options.setBehavior(index, new StallsAfterHonestLeader());
    }
    start(options);
    isFaultActive = true;

    while (getWindow() < 100) {
      assertProposalPasses();
      assertEquals(MIN_TIMEOUT_MS, cluster.getNode(5).getStatus().viewTimeoutMs());
      if (cluster.getLeader().isHonest()) {
        cluster.getLeader().execute(Replica::yieldLeadership);
        cluster.advanceTime(Duration.ofMillis(150));
      }
    }
  }

  private final class StallsAfterHonestLeader implements Behavior {
    @Override
    public void send(NodeProcess process, List<String> peerIds, Message message) {
      Adversary adversary = new Adversary(process);
      long window = Views.getWindow(adversary.getStatus().view());
      boolean isSilent =
          isFaultActive
              && window > 0
              && adversary.isLeader()
              && !adversary.isFaulty(adversary.getLeaderId(window - 1));
      if (!isSilent) {
        process.transmit(peerIds, message);
      }
    }
  }

  @Test
  void hundredsOfLateProposalsHideNoOverdueOneFromAnIdleCluster() {
    Behavior censor =
        new Behavior() {
          @Override
          public void receive(NodeProcess process, String peerId, Message message) {
            if (!(message instanceof Message.InputSubmission
                || message instanceof Message.InputEscalation)) {
              process.deliver(peerId, message);
            }
          }
        };
    start(createOptions(1, 7).setBehavior(0, censor));
    Schedule schedule = cluster.getSchedule();
    rotateLeaderUntil(leader -> !leader.isHonest() && schedule.getLeader(getWindow() + 1) != 0);
    SignedProposal own = createProposal(LIFETIME);
    cluster.getNode(0).execute(replica -> replica.submitProposal(own));
    assertOutcome(Outcome.PASSED, own);
    SignedProposal proposal = createProposal(LIFETIME);

    Stream.concat(
            Stream.generate(() -> createProposal(Duration.ofMillis(500))).limit(300),
            Stream.of(proposal))
        .forEach(signed -> cluster.getNode(1).execute(replica -> replica.submitProposal(signed)));

    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofSeconds(3)));
  }

  @Test
  void inAStallOnlyTheHeaviestNodesEscalate() {
    List<Integer> weights = new ArrayList<>(Collections.nCopies(4, 100));
    weights.addAll(Collections.nCopies(36, 10));
    start(new ClusterOptions(1, weights).setConfig(Configs.create(true)));
    Set<Integer> senderIndexes = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (message instanceof Message.InputEscalation
                  && !receiver.equals(cluster.getLeader())) {
                senderIndexes.add(sender.getIndex());
              }
              return !(message instanceof Message.Records
                  || (message instanceof Message.InputEscalation
                      && receiver.equals(cluster.getLeader())));
            });
    submitProposal();
    cluster.advanceTime(Duration.ofMillis(800));

    assertTrue(
        senderIndexes.size() >= 3 && Collections.max(senderIndexes) < 4,
        "senders: " + senderIndexes);
  }

  /** Returns a proposal of the first member. */
  private SignedProposal createProposal(Duration lifetime) {
    return Stream.generate(
            () -> client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", lifetime))
        .filter(signed -> signed.proposal().memberId().equals(SimulatedCluster.formatMemberId(0)))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void escalatedLateRecordsReachOneBlockEachAndEndNoWindow() {
    start(
        createOptions(1, 7)
            .setBehavior(0, SCRIPTED)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES));
    List<SignedProposal> proposals =
        Stream.generate(() -> createProposal(LIFETIME)).limit(100).toList();
    cluster.getNode(1).execute(replica -> proposals.forEach(replica::submitProposal));
    advanceSeconds(5);
    rotateLeaderUntil(SimulatedNode::isHonest);
    long nullifiedCount = countNullifiedWindows();
    long height = getCommittedHeight();
    RecordForger forger = getForger(0);
    for (int position = 0; position < proposals.size(); position++) {
      SubmittedRecord record = forgeRecord(0, proposals.getFirst(), "-".repeat(position) + "n");
      forger
          .adversary()
          .process()
          .transmit(forger.adversary().getPeerIds(), forger.createEscalation(record));
      cluster.advanceTime(Duration.ofMillis(100));
    }
    advanceSeconds(5);
    assertEquals(proposals.size(), listInputs(RangeRecord.class, height).size());
    long writeCount = cluster.countDiskWrites();
    forger
        .adversary()
        .process()
        .transmit(
            forger.adversary().getPeerIds(),
            forger.createEscalation(forgeRecord(0, proposals.getFirst(), "nn")));
    advanceSeconds(5);
    assertEquals(writeCount, cluster.countDiskWrites());
    assertEquals(nullifiedCount, countNullifiedWindows());
  }

  @Test
  void aLargeInvalidBlockOfTheNextLeaderChangesNoPace() {
    start(createOptions(3, 7).setBehavior(0, SCRIPTED).setConfig(Configs.createWithInterval(200)));
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    rotateLeaderUntil(
        leader -> leader.isHonest() && adversary.isFaulty(adversary.getLeaderId(getWindow() + 1)));
    long view = Views.getFirstView(getWindow() + 1);
    Block block =
        Block.readBody(
            new ByteReader(new ByteWriter().writeBytes(new byte[64 << 10]).toBytes()),
            bodyHash -> adversary.createHeader(view, view - 1, adversary.drawDigest(), bodyHash));
    adversary.process().transmit(adversary.getPeerIds(), adversary.signBlock(block, List.of()));
    cluster.advanceTime(Duration.ofMillis(100));
    long height = getCommittedHeight();

    assertProposalPasses();

    List<Block> blocks = cluster.getInvariants().getBlocks();
    long gapMs =
        cluster.getBuildTimeMs(blocks.get((int) height + 1))
            - cluster.getBuildTimeMs(blocks.get((int) height));
    assertTrue(gapMs < 150, "the ballots' block followed after " + gapMs + " ms");
  }
}
