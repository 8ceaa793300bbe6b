package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.table.StateChange;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Replays 600 voters at 3,000 proposals a second as a follower, and prints the thread CPU time and
 * the bytes per proposal. Signatures are modelled and not checked, and the store is in memory.
 */
public class EngineBenchmark {
  private static final int NODE_COUNT = 600;
  private static final int BLOCK_INTERVAL_MS = 80;
  private static final int BATCH_SIZE = 240;
  private static final int WARM_UP_BLOCK_COUNT = 400;
  private static final int MEASURED_BLOCK_COUNT = 300;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** How nodes vote. */
  public enum Pattern {
    UNANIMOUS,
    INDEPENDENT,
    /** Answers take 100 ms at the median, and 1 to 5 s more on 30% of the proposals. */
    DELAYED
  }

  private final SplittableRandom random = new SplittableRandom(1);

  /** By block count and node, the words that it will sign, by their index. */
  private final Map<Integer, List<SortedMap<Long, Long>>> dueWords = new HashMap<>();

  private int pauseEndBlockCount;
  private int laggingNodeCount;

  /**
   * Makes the 12 heaviest nodes, with 35% of the weight, withhold their ballots on a quarter of the
   * proposals before {@code endBlockCount}. They cast them over the blocks that follow it.
   *
   * @param laggingNodeCount the lightest nodes, which answer up to 500 ms times this count later
   */
  public void pauseHeaviestNodes(int endBlockCount, int laggingNodeCount) {
    this.laggingNodeCount = laggingNodeCount;
    pauseEndBlockCount = endBlockCount;
  }

  @ParameterizedTest
  @EnumSource
  void measureFollower(Pattern pattern) throws InvalidBlockException {
    int[] weights = IntStream.range(0, NODE_COUNT).map(index -> 10 + 3_000 / (1 + index)).toArray();
    TestNetwork network =
        new TestNetwork(ModelledSignatureScheme.INSTANCE, 0, 3, 140, weights)
            .withRulesVersion(RulesVersion.FOURTH);
    EngineChain chain = new EngineChain(network, new InMemoryLedgerStore(MemoryLimits.DEFAULT));
    chain.commitFences(chain.listNodeIndexes());
    InMemoryLedgerStore store = chain.store().copy();
    LedgerEngine follower = new LedgerEngine(network.genesis(), network.scheme(), store);
    long[] totals = new long[7];
    for (int count = 0; count < WARM_UP_BLOCK_COUNT + MEASURED_BLOCK_COUNT; count++) {
      if (count == WARM_UP_BLOCK_COUNT) {
        Arrays.fill(totals, 0);
      }
      byte[] bytes = commitBlock(chain, pattern, count).block().encode();
      long startNs = THREADS.getCurrentThreadCpuTime();
      long startByteCount = THREADS.getCurrentThreadAllocatedBytes();
      Block block = ByteReader.decode(bytes, Block::read);
      List<BodyPart> parts = block.getParts();
      long decodedNs = THREADS.getCurrentThreadCpuTime();
      BlockExecutor executor =
          follower.startBlock(follower.getFinalizedState(), block.header().timestampMs());
      for (BodyPart part : parts) {
        executor.addPart(part);
      }
      long countedNs = THREADS.getCurrentThreadCpuTime();
      BlockOutcome outcome = executor.finish(block);
      totals[0] += decodedNs - startNs;
      totals[1] += countedNs - decodedNs;
      totals[2] += THREADS.getCurrentThreadCpuTime() - countedNs;
      totals[3] += THREADS.getCurrentThreadAllocatedBytes() - startByteCount;
      for (BodyPart part : parts) {
        totals[4] += part instanceof BodyPart.Records ? part.encode().length : 0;
      }
      for (StateChange change : outcome.stateChanges()) {
        if (change instanceof StateChange.Put(byte[] key, byte[] value) && key[1] < 0x30) {
          totals[5] += key.length + value.length;
        }
      }
      totals[6] += outcome.ballotCount();
      follower.commit(outcome, Optional.empty());
    }
    long loadStartNs = THREADS.getCurrentThreadCpuTime();
    EngineState loaded =
        new LedgerEngine(network.genesis(), network.scheme(), store).getFinalizedState();
    assertEquals(chain.getState().blockHash(), loaded.blockHash());
    double count = MEASURED_BLOCK_COUNT * BATCH_SIZE;
    System.out.printf(
        Locale.ROOT,
        "%s per proposal: decode_us=%.1f inputs_us=%.1f decisions_us=%.1f allocated_bytes=%.0f"
            + " record_bytes=%.0f row_bytes=%.0f ballots=%.0f; restart_ms=%d%n",
        pattern,
        totals[0] / count / 1e3,
        totals[1] / count / 1e3,
        totals[2] / count / 1e3,
        totals[3] / count,
        totals[4] / count,
        totals[5] / count,
        totals[6] / count,
        (THREADS.getCurrentThreadCpuTime() - loadStartNs) / 1_000_000);
  }

  public BlockOutcome commitBlock(EngineChain chain, Pattern pattern, int blockCount) {
    chain.advanceTime(BLOCK_INTERVAL_MS);
    List<RangeRecord> records = signRecords(chain, pattern, blockCount);
    long firstNumber = chain.getState().nextNumber();
    BlockOutcome outcome =
        chain.commitBlock(
            block -> {
              records.forEach(record -> assertEquals(Optional.empty(), block.addRecord(record)));
              for (int position = 0; position < BATCH_SIZE; position++) {
                assertEquals(Optional.empty(), block.addProposal(createProposal(chain)));
              }
            });
    drawChoices(pattern, blockCount, firstNumber);
    return outcome;
  }

  private SignedProposal createProposal(EngineChain chain) {
    return chain
        .network()
        .createProposal(
            TestNetwork.getMemberId(drawSkewed(140)),
            ProposalType.DEFAULTS.get(random.nextInt(10) < 7 ? 0 : 1).name(),
            "key-" + drawSkewed(100_000),
            "\"" + "v".repeat(random.nextInt(64, 256)) + "\"",
            chain.getTimeMs() + 20_000 + (long) pauseEndBlockCount * BLOCK_INTERVAL_MS,
            Proposal.ANY_VERSION);
  }

  private int drawSkewed(int count) {
    return (int) Math.pow(count, random.nextDouble()) - 1;
  }

  private void drawChoices(Pattern pattern, int blockCount, long firstNumber) {
    boolean[] isSlow = new boolean[BATCH_SIZE];
    for (int position = 0; pattern == Pattern.DELAYED && position < BATCH_SIZE; position++) {
      isSlow[position] = random.nextInt(10) < 3;
    }
    int noPercent = List.of(0, 10, 5).get(pattern.ordinal());
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      double delayMs = pattern == Pattern.DELAYED ? 100 * Math.exp(random.nextGaussian()) : 0;
      delayMs += 500 * Math.max(0, nodeIndex + 1 + laggingNodeCount - NODE_COUNT);
      for (int position = 0; position < BATCH_SIZE; position++) {
        long number = firstNumber + position;
        double totalMs = delayMs + (isSlow[position] ? random.nextInt(1_000, 5_000) : 0);
        boolean isPaused = blockCount < pauseEndBlockCount && nodeIndex < 12 && position % 4 == 0;
        dueWords
            .computeIfAbsent(
                isPaused
                    ? pauseEndBlockCount + blockCount / 32
                    : blockCount + 1 + (int) (Math.min(totalMs, 15_000) / BLOCK_INTERVAL_MS),
                _ ->
                    Stream.<SortedMap<Long, Long>>generate(TreeMap::new).limit(NODE_COUNT).toList())
            .get(nodeIndex)
            .merge(
                ChoiceWords.getWordIndex(number),
                ChoiceWords.createWord(
                    number, random.nextInt(100) < noPercent ? Choice.NO : Choice.YES),
                Long::sum);
      }
    }
  }

  /** Each node signs one record per block, which is the most expensive pace. */
  private List<RangeRecord> signRecords(EngineChain chain, Pattern pattern, int blockCount) {
    List<SortedMap<Long, Long>> wordsByNode = dueWords.remove(blockCount);
    List<RangeRecord> records = new ArrayList<>();
    for (int nodeIndex = 0; wordsByNode != null && nodeIndex < NODE_COUNT; nodeIndex++) {
      RangeChoices.Builder builder = new RangeChoices.Builder();
      wordsByNode
          .get(nodeIndex)
          .forEach((index, word) -> assertTrue(builder.tryAddWord(index, word)));
      if (!builder.isEmpty()) {
        RangeChoices choices = builder.build();
        Anchor anchor = chain.findAnchor(choices.lastNumber());
        if (pattern == Pattern.UNANIMOUS) {
          return List.of(chain.signRecord(anchor, choices, chain.listNodeIndexes()));
        }
        records.add(chain.signRecord(anchor, choices, nodeIndex));
      }
    }
    return records;
  }
}
