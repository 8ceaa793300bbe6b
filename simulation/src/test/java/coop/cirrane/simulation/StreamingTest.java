package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.PartForger;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.Network;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.VotePattern;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocks whose inputs travel in parts. */
class StreamingTest extends ClusterTest {
  private static final int NODE_COUNT = 48;
  private static final int VALUE_BYTES = 8_000;

  /** With {@link #VALUE_BYTES}, this many proposals fill three parts. */
  private static final int BURST_COUNT = 15;

  private final Multiset<Class<?>> messageCounts = HashMultiset.create();
  private final List<String> events = new ArrayList<>();

  private void startWithRelays(long seed) {
    start(createOptions(seed, NODE_COUNT).setConfig(Configs.create(true)));
    assertProposalPasses();
    advanceSeconds(1);
  }

  /** Starts ten nodes, of which the first is faulty and leads. */
  private Adversary startWithFaultyLeader() {
    ClusterOptions options = createOptions(1, 10).setConfig(Configs.create(true));
    start(
        options
            .setBehavior(0, SCRIPTED)
            .setTraceSink(
                line -> {
                  if (line.contains("reports:")) {
                    events.add(line);
                  }
                }));
    rotateLeaderUntil(node -> node.getIndex() == 0);
    return new Adversary(cluster.getLeader().getProcess());
  }

  private void countMessages(Network.Filter filter) {
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              messageCounts.add(message.getClass());
              return filter.allows(sender, receiver, message);
            });
  }

  private List<SignedProposal> submitBurst() {
    return IntStream.range(0, BURST_COUNT)
        .mapToObj(
            _ ->
                client.submit(ProposalType.DISPATCH_RULE, "key", "1".repeat(VALUE_BYTES), LIFETIME))
        .toList();
  }

  /** Returns the longest time until all running nodes have committed the outcomes of a burst. */
  private long measureWorstLatencyMs(int burstCount) {
    long worstMs = 0;
    for (int count = 0; count < burstCount; count++) {
      long startMs = cluster.getWallTimeMs();
      submitBurst().forEach(proposal -> client.waitForOutcome(proposal, TIMEOUT));
      long height = getCommittedHeight();
      cluster.runUntil(
          "all nodes have committed",
          TIMEOUT,
          () -> cluster.getNodes().stream().allMatch(node -> node.getHeadHeight() >= height));
      worstMs = Math.max(worstMs, cluster.getWallTimeMs() - startMs);
    }
    return worstMs;
  }

  private static boolean isInputPart(Message message) {
    return message instanceof Message.Part sent && !sent.part().id().isOutline();
  }

  private boolean hasEvent(String text) {
    return events.stream().anyMatch(event -> event.contains(text));
  }

  @Test
  void withoutFaultsANodeGetsEachInputAboutOnceAndRequestsNothing() {
    startWithRelays(1);
    long[] byteCount = {0};
    countMessages(
        (_, _, message) -> {
          if (message instanceof Message.Part || message instanceof Message.BlockProposal) {
            byteCount[0] += message.encode().length;
          }
          return true;
        });
    measureWorstLatencyMs(5);

    assertTrue(messageCounts.contains(Message.Part.class));
    assertEquals(0, messageCounts.count(Message.PartRequest.class));
    assertEquals(0, messageCounts.count(Message.BlockRequest.class));
    // Three zones have two gateways and six relays each, which get a part up to once more.
    long inputBytes = 5L * BURST_COUNT * VALUE_BYTES;
    assertTrue(byteCount[0] < inputBytes * (NODE_COUNT + 3 * (2 + 2 * 3)), byteCount[0] + " bytes");
  }

  @Test
  void proposalsAndRecordsLeaveBeforeTheirBlockIsBuilt() {
    start(
        createOptions(1, 20)
            .setVotePattern(VotePattern.INDEPENDENT)
            .setConfig(Configs.create(true, 4, 16, 256)));
    Map<Object, Long> sentMsByInput = new HashMap<>();
    Map<Long, Long> builtMsByView = new HashMap<>();
    countMessages(
        (_, _, message) -> {
          if (message instanceof Message.Part sent && isInputPart(sent)) {
            ByteReader.decode(sent.part().payload(), BodySegment::read).parts().stream()
                .flatMap(part -> part.inputs().stream())
                .forEach(input -> sentMsByInput.putIfAbsent(input, cluster.getWallTimeMs()));
          } else if (message instanceof Message.Part sent) {
            builtMsByView.putIfAbsent(sent.part().id().view(), cluster.getWallTimeMs());
          }
          return true;
        });
    for (int elapsedMs = 0; elapsedMs < 500; elapsedMs += 5) {
      IntStream.range(0, 15).forEach(_ -> submitProposal());
      cluster.advanceTime(Duration.ofMillis(5));
    }
    client.waitUntilSettled(TIMEOUT);

    Multiset<Class<?>> earlyCounts = HashMultiset.create();
    Multiset<Class<?>> totalCounts = HashMultiset.create();
    for (Block block : cluster.getInvariants().getBlocks()) {
      for (Object input :
          block.getParts().stream().flatMap(part -> part.inputs().stream()).toList()) {
        long sentMs = sentMsByInput.getOrDefault(input, Long.MAX_VALUE);
        earlyCounts.add(
            input.getClass(), sentMs < builtMsByView.getOrDefault(block.view(), 0L) - 5 ? 1 : 0);
        totalCounts.add(input.getClass());
      }
    }
    for (Class<?> type : List.of(SignedProposal.class, RangeRecord.class)) {
      assertTrue(
          4 * earlyCounts.count(type) > totalCounts.count(type),
          earlyCounts + " of " + totalCounts);
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void theOtherRelayServesTheHalfOfOneThatForwardsNoParts(long seed) {
    startWithRelays(seed);
    long usualMs = measureWorstLatencyMs(4);
    Map<Long, SimulatedNode> failedRelays = new HashMap<>();
    Set<List<Object>> gatewayViews = new HashSet<>();
    SimulatedNode leader = cluster.getLeader();
    countMessages(
        (sender, receiver, message) -> {
          if (!(message instanceof Message.Part sent)) {
            return true;
          }
          long view = sent.part().id().view();
          if (sent.gatewayPath() >= 0) {
            gatewayViews.add(List.of(receiver, view));
          }
          // One relay fails per view: the first that is no gateway too.
          return sender.equals(leader)
              || !isInputPart(sent)
              || gatewayViews.contains(List.of(sender, view))
              || !failedRelays.computeIfAbsent(view, _ -> sender).equals(sender);
        });
    long worstMs = measureWorstLatencyMs(4);

    assertTrue(messageCounts.contains(Message.PartRequest.class));
    assertEquals(0, messageCounts.count(Message.BlockRequest.class));
    assertTrue(worstMs <= usualMs + 40, worstMs + " ms, against " + usualMs);
  }

  /**
   * The early proposal is refused for its deadline at first, and taken a few large blocks later.
   */
  @Test
  void aBlockRefersToNoPartThatFollowersHaveEvicted() {
    start(createOptions(1, 5).setConfig(Configs.create(true)));
    countMessages((_, _, _) -> true);
    SimulatedNode leader = cluster.getLeader();
    String value = "1".repeat(16_000);
    Consumer<List<SignedProposal>> submitToLeader =
        proposals ->
            leader.execute(
                replica ->
                    replica.onMessage(
                        getFollowers().getFirst().getId(),
                        new Message.InputSubmission(0, Inputs.ofProposals(proposals))));
    SignedProposal early =
        client.createProposal(
            ProposalType.DISPATCH_RULE,
            "key",
            value,
            Duration.ofMillis(Limits.MAX_DEADLINE_INTERVAL_MS + 50));
    submitToLeader.accept(List.of(early));
    for (int blockCount = 0; blockCount < 4; blockCount++) {
      submitToLeader.accept(
          IntStream.range(0, 80)
              .mapToObj(
                  _ -> client.createProposal(ProposalType.DISPATCH_RULE, "key", value, LIFETIME))
              .toList());
      cluster.advanceTime(Duration.ofMillis(30));
    }
    submitToLeader.accept(List.of(early));
    client.waitForOutcome(early, TIMEOUT);

    assertEquals(0, messageCounts.count(Message.BlockRequest.class));
  }

  @Test
  void smallBlocksHaveNoParts() {
    startWithRelays(1);
    countMessages((_, _, _) -> true);
    assertProposalPasses();

    assertFalse(messageCounts.contains(Message.Part.class));
  }

  @ParameterizedTest(name = "lostPath={0}")
  @ValueSource(ints = {0, 1})
  void theLossOfOneGatewayInEveryZoneNeedsNoRequest(int lostPath) {
    startWithRelays(2);
    countMessages(
        (_, _, message) ->
            !(message instanceof Message.Part sent && sent.gatewayPath() == lostPath));
    measureWorstLatencyMs(4);

    assertEquals(0, messageCounts.count(Message.PartRequest.class));
    assertEquals(0, messageCounts.count(Message.BlockRequest.class));
  }

  /** A node's first copy of each block's first part is lost, as if all of its relays stalled. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void aLostPartIsRepairedWithoutTheWholeBlock(long seed) {
    startWithRelays(seed);
    long usualMs = measureWorstLatencyMs(4);
    Multiset<List<Object>> requests = HashMultiset.create();
    countMessages(
        (sender, receiver, message) -> {
          if (message instanceof Message.PartRequest request) {
            request.partIds().forEach(id -> requests.add(List.of(sender, id)));
          }
          return !(message instanceof Message.Part sent
              && sent.part().id().index() == 0
              && sent.gatewayPath() < 0
              && !requests.contains(List.of(receiver, sent.part().id())));
        });
    long worstMs = measureWorstLatencyMs(4);

    assertTrue(messageCounts.contains(Message.PartRequest.class));
    assertEquals(0, messageCounts.count(Message.BlockRequest.class));
    // The gateways must ask the leader, over a round trip of up to 70 ms.
    assertTrue(worstMs <= usualMs + 120, worstMs + " ms, against " + usualMs);
  }

  @Test
  void withoutAnyPartTheWholeBlockIsFetched() {
    startWithRelays(3);
    countMessages((_, _, message) -> !isInputPart(message));
    measureWorstLatencyMs(1);

    assertTrue(messageCounts.contains(Message.BlockRequest.class));
  }

  @Test
  void aRepeatedRequestIsServedOnceAndOnlyToARecipientOfTheBlock() {
    startWithRelays(1);
    SimulatedNode leader = cluster.getLeader();
    List<PartId> partIds = new ArrayList<>();
    List<SimulatedNode> gateways = new ArrayList<>();
    Multiset<SimulatedNode> servedCounts = HashMultiset.create();
    countMessages(
        (sender, receiver, message) -> {
          if (sender.equals(leader) && message instanceof Message.Part sent) {
            if (isInputPart(message) && sent.gatewayPath() < 0) {
              servedCounts.add(receiver);
            } else if (isInputPart(message)) {
              partIds.add(sent.part().id());
            } else if (sent.gatewayPath() >= 0) {
              gateways.add(receiver);
            }
          }
          return true;
        });
    submitBurst();
    cluster.runUntil("a compact block is sent", TIMEOUT, () -> !gateways.isEmpty());
    PartId id = partIds.getFirst();
    List<SimulatedNode> recipients = List.copyOf(gateways);
    Message request = new Message.PartRequest(0, id.view(), Collections.nCopies(3, id));
    for (SimulatedNode node : getFollowers()) {
      leader.execute(replica -> replica.onMessage(node.getId(), request));
      leader.execute(replica -> replica.onMessage(node.getId(), request));
    }
    advanceSeconds(1);

    assertEquals(HashMultiset.create(recipients), servedCounts);
  }

  @Test
  void aStreamedBlockWithAForgedProposalIsInvalid() {
    Adversary adversary = startWithFaultyLeader();
    countMessages((_, _, _) -> true);
    SignedProposal genuine =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1".repeat(VALUE_BYTES), LIFETIME);
    SignedProposal forged =
        new SignedProposal(
            genuine.proposal(), PartForger.forgeProposal(adversary.process()).signature());
    adversary.sendToLeader(new Message.InputSubmission(0, Inputs.ofProposals(List.of(forged))));
    advanceSeconds(2);

    assertTrue(messageCounts.contains(Message.Part.class));
    assertTrue(hasEvent("its body holds an invalid signature"));
    assertTrue(client.findOutcome(forged).isEmpty());
    assertFalse(hasEvent("ignoring"));
  }

  @Test
  void aPartThatItsLeaderHasNotSignedIsNotForwardedAndDisplacesNothing() {
    Adversary adversary = startWithFaultyLeader();
    rotateLeaderUntil(SimulatedNode::isHonest);
    countMessages((_, _, _) -> true);
    for (int index = 0; index < 4; index++) {
      PartId id = new PartId(adversary.getStatus().view(), index);
      BlockPart part = PartForger.signPart(adversary, id, new byte[1]);
      adversary.process().transmit(adversary.getPeerIds(), new Message.Part(0, part, List.of(), 0));
    }
    cluster.advanceTime(Duration.ofMillis(100));
    assertEquals(4 * adversary.getPeerIds().size(), messageCounts.count(Message.Part.class));
    // The sender may be honest, and expect another leader.
    assertFalse(hasEvent("ignoring"));

    submitBurst().forEach(proposal -> client.waitForOutcome(proposal, TIMEOUT));
  }

  @Test
  void aLeaderThatFloodsPartsCausesBoundedTraffic() {
    Adversary adversary = startWithFaultyLeader();
    long firstView = adversary.getStatus().view();
    SimulatedNode gateway = getFollowers().getFirst();
    Multiset<PartId> forwardedIds = HashMultiset.create();
    countMessages(
        (sender, _, message) -> {
          if (sender.equals(gateway) && message instanceof Message.Part sent) {
            forwardedIds.add(sent.part().id());
          }
          return true;
        });
    for (int count = 0; count < 2 * 3_000; count++) {
      PartId id = new PartId(firstView + count / 2 / 100, count / 2 % 100);
      BlockPart part = PartForger.signPart(adversary, id, new byte[count % 2]);
      adversary
          .process()
          .transmit(List.of(gateway.getId()), new Message.Part(0, part, List.of(), 0));
    }
    cluster.advanceTime(Duration.ofMillis(300));

    // 16 MiB at 8 KiB each, and one variant of each to the three other nodes of the zone.
    assertEquals(2_048, forwardedIds.elementSet().size());
    assertTrue(forwardedIds.entrySet().stream().allMatch(entry -> entry.getCount() <= 3));
  }

  @ParameterizedTest(name = "leadsNextWindow={0}")
  @ValueSource(booleans = {false, true})
  void variantsOfPartsForManyViewsAreForwardedOnceAndOnlyInTheLeadersWindow(
      boolean leadsNextWindow) {
    Adversary adversary = startWithFaultyLeader();
    rotateLeaderUntil(leader -> !leader.isHonest() && isNextLeader(leader) == leadsNextWindow);
    long firstView = adversary.getStatus().view();
    SimulatedNode gateway = getFollowers().getFirst();
    Multiset<Long> forwardedViews = TreeMultiset.create();
    countMessages(
        (sender, _, message) -> {
          if (sender.isHonest() && message instanceof Message.Part sent) {
            forwardedViews.add(sent.part().id().view());
          }
          return true;
        });
    for (long view = firstView; view < firstView + 200; view++) {
      for (int variant = 0; variant < 10; variant++) {
        BlockPart part = PartForger.signPart(adversary, new PartId(view, 0), new byte[variant]);
        adversary
            .process()
            .transmit(List.of(gateway.getId()), new Message.Part(0, part, List.of(), 0));
      }
    }
    cluster.advanceTime(Duration.ofMillis(300));

    assertEquals(
        LongStream.rangeClosed(firstView, Views.getLastView(Views.getWindow(firstView)))
            .boxed()
            .toList(),
        List.copyOf(forwardedViews.elementSet()));
    assertTrue(
        forwardedViews.entrySet().stream().allMatch(entry -> entry.getCount() <= 2),
        forwardedViews.toString());
  }

  @ParameterizedTest(name = "isTermEnding={0}")
  @ValueSource(booleans = {false, true})
  void theNextLeaderCannotMakeTheCurrentOneAGatewayOrFillTheNetwork(boolean isTermEnding) {
    Adversary adversary = startWithFaultyLeader();
    rotateLeaderUntil(
        node ->
            node.isHonest()
                && adversary
                    .getLeaderId(Views.getWindow(node.getStatus().view()) + 1)
                    .equals(adversary.process().getNodeId()));
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode gateway = getFollowers().getFirst();
    long firstView = adversary.findOwnView(leader.getStatus().view());
    Set<PartId> forwardedIds = new HashSet<>();
    Set<PartId> idsOfLeader = new HashSet<>();
    countMessages(
        (sender, _, message) -> {
          if (message instanceof Message.Part sent && sender.isHonest()) {
            (sender.equals(leader) ? idsOfLeader : forwardedIds).add(sent.part().id());
          }
          return sender.equals(leader) || !carries(message, VoteKind.NULLIFY);
        });
    if (isTermEnding) {
      leader.execute(Replica::yieldLeadership);
      cluster.advanceTime(Duration.ofMillis(100));
    }
    for (int index = 0; index < 100; index++) {
      for (SimulatedNode node : List.of(leader, gateway)) {
        PartId id = new PartId(firstView + (node.equals(leader) ? 0 : 1), index);
        BlockPart part = PartForger.signPart(adversary, id, new byte[BlockPart.MAX_PAYLOAD_BYTES]);
        adversary
            .process()
            .transmit(List.of(node.getId()), new Message.Part(0, part, List.of(), 0));
      }
    }
    cluster.advanceTime(Duration.ofMillis(300));

    // The leader still takes its turns as its group's relay. 48 parts are 3 MiB.
    assertTrue(idsOfLeader.size() < 48, idsOfLeader.size() + " parts");
    assertEquals(
        isTermEnding ? 48 : 0, forwardedIds.stream().filter(id -> id.view() > firstView).count());
  }
}
