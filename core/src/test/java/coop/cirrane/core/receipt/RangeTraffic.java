package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.range.RangeChoices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** Adds blocks of seeded proposals, records and decisions to a chain, in a pattern of `bench`. */
final class RangeTraffic {
  enum Pattern {
    UNANIMOUS,
    INDEPENDENT,
    /** Answers are lognormal, 30% of them are 1 to 5 s later, and one node in 20 never answers. */
    DELAYED
  }

  private static final long DEADLINE_INTERVAL_MS = 10_000;

  private final RangeChain chain;
  private final Pattern pattern;
  private final Random random;
  private final int batchSize;
  private final IntUnaryOperator getBlocksPerRecord;
  private final List<Long> openNumbers = new ArrayList<>();

  /** By height of the recording block and by voter number. */
  private final Map<Long, SortedMap<Integer, SortedMap<Long, Choice>>> answers = new HashMap<>();

  RangeTraffic(RangeChain chain, Pattern pattern, int batchSize, long seed) {
    this(chain, pattern, batchSize, seed, _ -> 1);
  }

  /** {@code getBlocksPerRecord} maps a node's weight to the interval between its records. */
  RangeTraffic(
      RangeChain chain,
      Pattern pattern,
      int batchSize,
      long seed,
      IntUnaryOperator getBlocksPerRecord) {
    this.getBlocksPerRecord = getBlocksPerRecord;
    this.chain = chain;
    this.pattern = pattern;
    this.batchSize = batchSize;
    random = new Random(seed);
  }

  /** Commits a block, and returns its decisions. */
  List<Entry> commitBlock() {
    addRecords();
    List<Entry> decisions = new ArrayList<>();
    openNumbers.removeIf(
        number ->
            chain
                .findOutcome(number)
                .map(outcome -> decisions.add(chain.addDecision(number, outcome)))
                .orElse(false));
    Snapshot snapshot = chain.epoch().snapshot();
    // One request to a member's webhook holds the whole batch.
    double[] responseMs = new double[snapshot.nodeCount()];
    Arrays.setAll(responseMs, _ -> 100 * Math.exp(0.99 * random.nextGaussian()));
    for (int position = 0; position < batchSize; position++) {
      long number = chain.openProposal(DEADLINE_INTERVAL_MS, createChange());
      openNumbers.add(number);
      scheduleAnswers(number, snapshot, responseMs);
    }
    chain.commitBlock();
    return decisions;
  }

  private KeyChange createChange() {
    int percentile = random.nextInt(100);
    int valueBytes =
        percentile < 90
            ? random.nextInt(64, 256)
            : random.nextInt(256, percentile < 99 ? 1_024 : 8_192);
    return new KeyChange(
        random.nextInt(10) < 7 ? ProposalType.DISPATCH_RULE : ProposalType.TARIFF_PARAMETER,
        "key-" + random.nextInt(100_000),
        "1".repeat(valueBytes));
  }

  private void scheduleAnswers(long number, Snapshot snapshot, double[] responseMs) {
    boolean isLate = random.nextInt(10) < 3;
    for (int index = 0; index < snapshot.nodeCount(); index++) {
      int noPercent = pattern == Pattern.UNANIMOUS ? 0 : pattern == Pattern.INDEPENDENT ? 10 : 5;
      double delayMs =
          pattern == Pattern.DELAYED
              ? responseMs[index] + (isLate ? random.nextInt(1_000, 5_000) : 0)
              : 0;
      if (pattern != Pattern.DELAYED || index % 20 != 19) {
        long height = chain.height() + 2 + (long) delayMs / RangeChain.BLOCK_INTERVAL_MS;
        height +=
            Math.floorMod(index - height, getBlocksPerRecord.applyAsInt(snapshot.getWeight(index)));
        answers
            .computeIfAbsent(height, _ -> new TreeMap<>())
            .computeIfAbsent(snapshot.getVoterNumber(index), _ -> new TreeMap<>())
            .put(number, random.nextInt(100) < noPercent ? Choice.NO : Choice.YES);
      }
    }
  }

  /** Voters with equal choices share an aggregate. Answers that were due at a boundary are lost. */
  private void addRecords() {
    Map<RangeChoices, List<Integer>> signersByChoices = new LinkedHashMap<>();
    var due = answers.remove(chain.height() + 1);
    if (due != null) {
      due.forEach(
          (voterNumber, choices) -> {
            int nodeIndex = chain.epoch().snapshot().indexOfVoter(voterNumber);
            if (nodeIndex >= 0) {
              signersByChoices
                  .computeIfAbsent(RangeChoices.of(choices), _ -> new ArrayList<>())
                  .add(nodeIndex);
            }
          });
    }
    signersByChoices.forEach(
        (choices, nodeIndexes) ->
            chain.addRecord(
                chain.signRecord(
                    chain.getOpening(choices.lastNumber()),
                    choices,
                    nodeIndexes.stream().mapToInt(index -> index).sorted().toArray())));
  }
}
