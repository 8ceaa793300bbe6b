package coop.cirrane.consensus.ballot;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.crypto.KnownKeyScheme;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The thread CPU time that the ballots of 600 signers cost a leader at 3,000 proposals a second.
 */
class LeaderBenchmark {
  private static final int NODE_COUNT = 600;
  private static final int BLOCK_INTERVAL_MS = 50;
  private static final int BATCH_SIZE = 150;
  private static final int BLOCK_COUNT = 300;
  private static final int WARM_UP_BLOCK_COUNT = 200;
  private static final int SETS_PER_MESSAGE = 16;
  private static final int COPY_COUNT = Integer.getInteger("cirrane.copyCount", 1);

  /** The late answers of the delayed pattern arrive within this range of blocks. */
  private static final int FIRST_LATE_BLOCK = 20;

  private static final int LAST_LATE_BLOCK = 100;

  enum Pattern {
    UNANIMOUS,
    INDEPENDENT,
    DELAYED
  }

  private final Map<String, Long> timesNs = new LinkedHashMap<>();
  private final List<Digest> openingHashes = new ArrayList<>();
  private final int[] lastSignedBlocks = new int[NODE_COUNT];
  private LeaderFixture leader;

  @ParameterizedTest
  @EnumSource
  void measureLeader(Pattern pattern) throws InterruptedException {
    TestNetwork network =
        TestNetwork.createNative(
            IntStream.range(0, NODE_COUNT).map(rank -> 9_000 / (rank + 1) + 40).toArray());
    TestChain chain = new TestChain(network);
    KnownKeyScheme scheme = new KnownKeyScheme();
    scheme.setKnownKeys(
        Lists.transform(chain.getState().epoch().snapshot().nodes(), NodeInfo::ed25519Key));
    boolean usesTables = scheme.enableTablesIfFaster(Duration.ofMinutes(1));
    leader = new LeaderFixture(chain, scheme);
    long setCount = 0;
    long leafCount = 0;
    for (int blockIndex = 0; blockIndex < BLOCK_COUNT; blockIndex++) {
      if (blockIndex == WARM_UP_BLOCK_COUNT) {
        timesNs.clear();
        setCount = 0;
        leafCount = 0;
      }
      chain.advanceTime(BLOCK_INTERVAL_MS);
      List<SharedSet> sets =
          IntStream.range(0, NODE_COUNT)
              .parallel()
              .mapToObj(index -> signSet(pattern, index))
              .filter(Objects::nonNull)
              .toList();
      setCount += sets.size();
      leafCount += sets.stream().mapToInt(shared -> shared.set().leaves().size()).sum();
      deliverSets(sets);
      BlockBuilder builder = chain.startBlock(chain.getState());
      measure(
          "aggregates",
          () -> leader.pool.takeAggregates(builder, chain.getState(), chain.getTimeMs()));
      measure("sets", () -> leader.pool.takeSets(builder, chain.getState()));
      for (int position = 0; position < BATCH_SIZE; position++) {
        assertTrue(
            builder.addProposal(
                network.createProposal(
                    TestNetwork.getMemberId(position % TestNetwork.MEMBER_COUNT),
                    ProposalType.DISPATCH_RULE,
                    "key" + position,
                    "1",
                    chain.getTimeMs() + 60_000,
                    Proposal.ANY_VERSION)));
      }
      ExecutedBlock executed = builder.build();
      chain.ledger().commit(executed, Optional.empty());
      openingHashes.add(executed.block().hash());
      boolean isMaintenanceDue = blockIndex % 10 == 0;
      measure(
          "commit",
          () -> {
            leader.pool.onCommitted(executed);

            if (isMaintenanceDue) {
              leader.pool.removeOldSets();
            }
          });
    }
    double seconds = (BLOCK_COUNT - WARM_UP_BLOCK_COUNT) * BLOCK_INTERVAL_MS / 1e3;
    StringBuilder line = new StringBuilder();
    timesNs.forEach(
        (name, timeNs) -> line.append(" %s=%.1f".formatted(name, timeNs / 1e6 / seconds)));
    System.out.printf(
        "RESULT %s tables=%s sets/s=%.0f leaves/s=%.0f ms/s:%s total=%.0f%n",
        pattern,
        usesTables,
        setCount / seconds,
        leafCount / seconds,
        line,
        timesNs.values().stream().mapToLong(Long::longValue).sum() / 1e6 / seconds);
    assertTrue(
        chain.getState().getOpenProposalCount() < LAST_LATE_BLOCK * BATCH_SIZE / 2,
        "proposals are decided");
  }

  private void deliverSets(List<SharedSet> sets) {
    List<byte[]> encodings =
        Lists.partition(sets, SETS_PER_MESSAGE).stream()
            .map(part -> new Message.Ballots(0, false, part).encode())
            .toList();
    for (int copyIndex = 0; copyIndex < COPY_COUNT; copyIndex++) {
      int relayIndex = NODE_COUNT - 1 - copyIndex;
      for (List<byte[]> group : Lists.partition(encodings, Math.max(1, encodings.size() / 2))) {
        List<Message.Ballots> messages = new ArrayList<>();
        measure(
            "decode",
            () ->
                group.forEach(
                    bytes ->
                        messages.add((Message.Ballots) ByteReader.decode(bytes, Message::read))));

        measure(
            "admit",
            () -> messages.forEach(message -> leader.pool.addSets(relayIndex, message.sets())));
        measure("prepare", leader.pool::prepareSets);
        leader.verifiedSets.clear();
        measure("due", () -> leader.pool.getDueMs(leader.chain.getState()));
      }
    }
  }

  /** Returns the node's set for the blocks since its last one, or null if none is due. */
  private SharedSet signSet(Pattern pattern, int nodeIndex) {
    Epoch epoch = leader.context.epoch;
    int blockIndex = openingHashes.size();
    int intervalMs =
        switch (pattern) {
          case UNANIMOUS -> 1;
          case INDEPENDENT ->
              BallotLimits.getTokenIntervalMs(epoch.snapshot(), nodeIndex) * 21 / 20;
          case DELAYED -> 310;
        };
    long timeMs = (long) blockIndex * BLOCK_INTERVAL_MS + 37L * nodeIndex;
    int firstBlock = lastSignedBlocks[nodeIndex];
    if (blockIndex == 0 || timeMs / intervalMs == (timeMs - BLOCK_INTERVAL_MS) / intervalMs) {
      return null;
    }
    lastSignedBlocks[nodeIndex] = blockIndex;
    Map<Digest, ChoiceVector> choicesByBatch = new TreeMap<>();
    for (int batchIndex =
            Math.max(0, firstBlock - (pattern == Pattern.DELAYED ? LAST_LATE_BLOCK : 0));
        batchIndex < blockIndex;
        batchIndex++) {
      SplittableRandom random = new SplittableRandom((long) batchIndex * NODE_COUNT + nodeIndex);
      int openingIndex = batchIndex;
      ChoiceVector choices =
          ChoiceVector.create(
              BATCH_SIZE,
              position -> {
                boolean isLate = pattern == Pattern.DELAYED && position % 10 < 3;
                int answerBlock =
                    openingIndex + (isLate ? random.nextInt(FIRST_LATE_BLOCK, LAST_LATE_BLOCK) : 0);
                Choice choice =
                    pattern != Pattern.UNANIMOUS && random.nextInt(10) == 0
                        ? Choice.NO
                        : Choice.YES;
                return answerBlock >= firstBlock && answerBlock < blockIndex
                    ? choice
                    : Choice.BLANK;
              });
      if (choices.countBallots() > 0) {
        choicesByBatch.put(openingHashes.get(batchIndex), choices);
      }
    }
    List<BallotLeaf> leaves =
        choicesByBatch.entrySet().stream()
            .map(entry -> new BallotLeaf(entry.getKey(), SparseChoices.of(entry.getValue())))
            .toList();
    TestNetwork network = leader.chain.network();
    String nodeId = epoch.snapshot().getNode(nodeIndex).nodeId();
    return new SharedSet(
        new BallotSet(
            nodeIndex,
            leaves,
            network.getEd25519Signer(nodeId).sign(BallotSet.toSignedBytes(epoch.id(), leaves))),
        leaves.stream()
            .filter(_ -> pattern == Pattern.UNANIMOUS)
            .map(
                leaf ->
                    network
                        .getBlsSigner(nodeId)
                        .sign(leaf.toSheet(BATCH_SIZE).toSignedBytes(epoch.id())))
            .toList());
  }

  private void measure(String name, Runnable action) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    timesNs.merge(
        name, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs, Long::sum);
  }
}
