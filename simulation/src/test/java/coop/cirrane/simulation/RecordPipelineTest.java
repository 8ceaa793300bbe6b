package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.CensoringLeader;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.byzantine.SelectiveLeader;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.Network;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.VotePattern;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The way of records into blocks, and of those blocks to their voters. */
class RecordPipelineTest extends ClusterTest {
  private final List<String> events = new ArrayList<>();
  private final Multiset<Class<?>> messageCounts = HashMultiset.create();

  private void startTraced(ClusterOptions options) {
    start(
        options.setTraceSink(
            line -> {
              if (line.contains("ignoring") || line.contains("is invalid")) {
                events.add(line);
              }
            }));
  }

  private void filterMessages(Network.Filter filter) {
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              messageCounts.add(message.getClass());
              return filter.allows(sender, receiver, message);
            });
  }

  private void submitSteadily(int countPer10Ms, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      IntStream.range(0, countPer10Ms).forEach(_ -> submitProposal());
      cluster.advanceTime(Duration.ofMillis(10));
    }
  }

  private List<RangeRecord> listRecords() {
    return listInputs(RangeRecord.class, 0);
  }

  /** Returns whether the chain holds the node's ballot on each of the client's proposals. */
  private boolean hasAllBallots(SimulatedNode node) {
    EngineState state =
        (EngineState)
            cluster.getHonestNodes().getLast().getProcess().getLedger().getFinalizedState();
    int nodeIndex = state.epoch().snapshot().indexOf(node.getId());
    for (long number = 0; number < state.nextNumber(); ) {
      PageView page = state.findPage(number).orElseThrow();
      if (IntStream.range(0, page.layout().size())
          .anyMatch(position -> page.getRecordedChoice(nodeIndex, position) == Choice.BLANK)) {
        return false;
      }
      number = page.layout().lastNumber() + 1;
    }
    return state.nextNumber() == client.getProposals().size();
  }

  private void runUntilAllBallotsAreRecorded(Duration timeout) {
    cluster.runUntil(
        "all ballots are recorded",
        timeout,
        () -> cluster.getHonestNodes().stream().allMatch(this::hasAllBallots));
  }

  @ParameterizedTest(name = "nodeCount={0} isIndependent={1}")
  @CsvSource({"4,false", "4,true", "22,false", "22,true", "48,false", "48,true"})
  void aSteadyLoadCrossesLeadersAndABoundaryWithoutARepair(int nodeCount, boolean isIndependent) {
    startTraced(
        createOptions(nodeCount, nodeCount)
            .setVotePattern(isIndependent ? VotePattern.INDEPENDENT : VotePattern.UNANIMOUS)
            .setConfig(Configs.create(nodeCount > 32, 4, 16, 4_096)));
    filterMessages((_, _, _) -> true);
    submitSteadily(5, 2_000);
    assertEquals(0, messageCounts.count(Message.PartRequest.class));
    assertEquals(0, messageCounts.count(Message.BlockRequest.class));
    assertEquals(nodeCount > 32, messageCounts.contains(Message.Part.class));

    client.submitWeightChange(cluster.getNode(0), 11, LIFETIME);
    submitSteadily(5, 1_000);
    runUntilAllBallotsAreRecorded(Duration.ofSeconds(5));
    assertEquals(0, messageCounts.count(Message.InputEscalation.class));
    assertEquals(List.of(), events);
  }

  @Test
  void anIdleClusterRecordsAllBallotsOfADecisionInAFewAggregates() {
    startTraced(createOptions(1, 100));
    filterMessages((_, _, _) -> true);
    for (int count = 0; count < 5; count++) {
      long height = getCommittedHeight();
      assertProposalPasses();
      runUntilAllBallotsAreRecorded(Duration.ofSeconds(2));
      assertTrue(getCommittedHeight() - height <= 3, getCommittedHeight() - height + " blocks");
    }
    assertTrue(listRecords().size() <= 5 * 3, listRecords().size() + " records");
    assertEquals(0, messageCounts.count(Message.InputEscalation.class));
  }

  @ParameterizedTest(name = "silencesRelays={0}")
  @ValueSource(booleans = {false, true})
  void aLeaderGetsEachRecordOnceAlsoIfOneRelayPerGroupIsSilent(boolean silencesRelays) {
    startTraced(createOptions(1, 60).setConfig(Configs.create(true)));
    Map<Integer, SimulatedNode> firstRelaysByRegion = new HashMap<>();
    List<SubmittedRecord> received = new ArrayList<>();
    Set<SimulatedNode> senders = new HashSet<>();
    filterMessages(
        (sender, receiver, message) -> {
          if (!(message instanceof Message.Records sent)) {
            return true;
          }
          if (!sent.isForRelay()) {
            received.addAll(sent.records());
            senders.add(sender);
            return true;
          }
          return !silencesRelays
              || !firstRelaysByRegion
                  .computeIfAbsent(receiver.getIndex() % 3, _ -> receiver)
                  .equals(receiver);
        });
    assertProposalPasses();
    runUntilAllBallotsAreRecorded(Duration.ofSeconds(2));
    assertTrue(senders.size() <= 6, senders.size() + " senders");
    assertEquals(59, Set.copyOf(received).size());
    assertTrue(received.size() <= 59 + (silencesRelays ? 3 : 0), received.size() + " records");
  }

  @Test
  void segmentsLeaveBeforeTheirBlockIsBuilt() {
    startTraced(
        createOptions(1, 40)
            .setVotePattern(VotePattern.INDEPENDENT)
            .setConfig(Configs.create(true, 4, 16, 1_024)));
    Map<PartId, Long> sentMsById = new HashMap<>();
    filterMessages(
        (_, _, message) -> {
          if (message instanceof Message.Part sent) {
            sentMsById.putIfAbsent(sent.part().id(), cluster.getWallTimeMs());
          }
          return true;
        });
    submitSteadily(30, 600);
    client.waitUntilSettled(TIMEOUT);
    long earlyCount =
        sentMsById.entrySet().stream()
            .filter(
                sent ->
                    sent.getValue()
                        < sentMsById.getOrDefault(
                                new PartId(sent.getKey().view(), PartId.OUTLINE_INDEX), 0L)
                            - 5)
            .count();
    assertTrue(3 * earlyCount > sentMsById.size(), earlyCount + " of " + sentMsById.size());
  }

  @ParameterizedTest(name = "isLate={0}")
  @ValueSource(booleans = {false, true})
  void aLeaderThatOmitsRecordsInAnIdleClusterIsReplaced(boolean isLate) {
    Behavior leader = isLate ? new SelectiveLeader() : new CensoringLeader(false);
    startTraced(createOptions(1, 10).setBehavior(0, leader));
    rotateLeaderUntil(node -> node.getIndex() == 0);
    filterMessages(
        (_, receiver, message) ->
            receiver.isHonest() || !(message instanceof Message.InputEscalation));
    assertProposalPasses();
    runUntilAllBallotsAreRecorded(Duration.ofSeconds(6));
    assertTrue(messageCounts.contains(Message.InputEscalation.class));
  }

  @Test
  void aLeaderThatOmitsAFenceInAnIdleClusterIsReplaced() {
    startTraced(createOptions(1, 7).setBehavior(0, new CensoringLeader(true)));
    rotateLeaderUntil(node -> node.getIndex() == 0);
    long height = getCommittedHeight();
    cluster.getNode(3).crash();
    cluster.getNode(3).start();
    cluster.runUntil(
        "the fence is final",
        Duration.ofSeconds(6),
        () ->
            cluster.getInvariants().getBlocks().stream()
                .skip(height)
                .anyMatch(block -> block.hasPart(BodyPart.Fences.class)));
  }

  @Test
  void aNodesFencesCauseABurstOfBlocksInAnIdleClusterAndThenOneAMinute() {
    startTraced(createOptions(1, 4).setBehavior(0, SCRIPTED));
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    filterMessages(
        (sender, _, message) -> sender.isHonest() || !(message instanceof Message.BlockProposal));
    long height = getCommittedHeight();
    for (int second = 0; second < 180; second++) {
      Inputs fence = Inputs.ofFence(RecordForger.find(adversary).orElseThrow().signFence());
      adversary.process().transmit(adversary.getPeerIds(), new Message.InputEscalation(0, fence));
      advanceSeconds(1);
    }
    long blockCount = getCommittedHeight() - height;
    assertTrue(blockCount >= 15 && blockCount <= 16 + 3 + 3, blockCount + " blocks");
  }

  /** Each record of the stopped node adds one ballot to each of 250 pages. */
  @Test
  void blocksWithoutAFinalizationStopTakingInputsOnceTheyRetainMuch() {
    int batchSize = 40;
    startTraced(createOptions(1, 4).setBehavior(0, SCRIPTED));
    cluster.getNode(0).crash();
    for (int pageIndex = 0; pageIndex < 250; pageIndex++) {
      List<SignedProposal> proposals =
          Stream.generate(
                  () -> client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME))
              .limit(batchSize)
              .toList();
      cluster.getNode(1).execute(replica -> proposals.forEach(replica::submitProposal));
      cluster.advanceTime(Duration.ofMillis(100));
    }
    advanceSeconds(3);
    EngineState state =
        (EngineState) cluster.getNode(1).getProcess().getLedger().getFinalizedState();
    PageView lastPage = state.findPage(state.nextNumber() - 1).orElseThrow();
    Anchor anchor =
        new Anchor(lastPage.batch().openingHeader().height(), lastPage.batch().openingHash());
    Set<Long> heights = new HashSet<>();
    filterMessages(
        (_, _, message) -> {
          if (message instanceof Message.BlockProposal sent && sent.block().block().hasParts()) {
            heights.add(sent.block().block().header().height());
          }
          return !(message instanceof Message.Vote && carries(message, VoteKind.FINALIZE));
        });
    for (int offset = 0; offset < batchSize; offset++) {
      Map<Long, Choice> choices = new HashMap<>();
      for (long number = state.nextNumber() - 1 - offset; number >= 0; number -= batchSize) {
        choices.put(number, Choice.YES);
      }
      RangeRecord record =
          RangeRecord.sign(
              cluster.getGenesis().ledgerId(),
              anchor,
              RangeChoices.of(choices),
              0,
              cluster.getNode(0).getKeys().ed25519());
      cluster
          .getNode(2)
          .getProcess()
          .transmit(
              List.of("n0001", "n0003"), new Message.InputEscalation(0, Inputs.ofRecord(record)));
      cluster
          .getNode(1)
          .getProcess()
          .transmit(List.of("n0002"), new Message.InputEscalation(0, Inputs.ofRecord(record)));
      cluster.advanceTime(Duration.ofMillis(120));
    }
    // A page counts as over 8 KiB, so 48 MiB are at most 25 such blocks.
    assertTrue(heights.size() >= 15 && heights.size() <= 25, heights.size() + " blocks");

    cluster.getNetwork().heal();
    assertProposalPasses();
  }
}
