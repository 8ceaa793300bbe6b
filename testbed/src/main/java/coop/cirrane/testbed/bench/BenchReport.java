package coop.cirrane.testbed.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.testbed.votes.AnswerLog;
import coop.cirrane.testbed.votes.DelayedPattern;
import coop.cirrane.testbed.votes.VotePattern;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Computes the result of a run from its recording. docs/internals/benchmarking.md defines the
 * fields.
 */
public final class BenchReport {
  private static final long SECOND_US = 1_000_000;
  private static final int MAX_LISTED_OUTAGE_COUNT = 20;

  private final Recording recording;
  private final BenchSettings settings;
  private final Samples proposals;
  private final Outages outages;
  private final List<NodeReport.Lag> lags;
  private final long[] receiptTimesUs;
  private final boolean[] isUnreachable;
  private final boolean[] isWrong;

  private final boolean[] isExpiring;

  /** Whether latency counts from the deciding answer, which the logs hold for a sample only. */
  private final boolean hasAnswers;

  private final Map<Integer, BallotModel> models;
  private final AnswerTimes answers;
  private final int genesisNodeCount;

  /** The time from which each proposal's latency counts. */
  private final long[] originsUs;

  public BenchReport(Recording recording, AnswerTimes answers, Outages outages) {
    this.recording = recording;
    this.answers = answers;
    this.outages = outages;
    settings = recording.settings();
    proposals = recording.proposals();

    lags = NodeReport.computeLags(recording.nodes());
    receiptTimesUs =
        proposals
            .streamIndexes()
            .filter(proposals::isVerified)
            .mapToLong(proposals::getCompletionUs)
            .sorted()
            .toArray();
    isUnreachable = new boolean[proposals.scheduledUs().length];
    isWrong = new boolean[isUnreachable.length];
    isExpiring = new boolean[isUnreachable.length];
    originsUs = proposals.scheduledUs().clone();
    WeightTable genesisWeights = requireNonNull(recording.weightsByEpoch().get(0));
    genesisNodeCount = genesisWeights.rows().size();
    hasAnswers =
        settings.votes() == VotePattern.DELAYED
            && answers.covers(settings.ledgerId(), genesisWeights);
    models =
        Map.copyOf(
            Maps.transformValues(
                recording.weightsByEpoch(),
                weights -> new BallotModel(settings.votes(), genesisWeights, weights)));
    proposals.streamIndexes().parallel().forEach(this::classifyProposal);
  }

  private BallotModel.Tally createTally(int index) {
    return requireNonNull(models.get(proposals.epochs()[index]))
        .createTally(proposals.proposalIdPrefixes()[index], proposals.thresholdPercents()[index]);
  }

  private void classifyProposal(int index) {
    long idPrefix = proposals.proposalIdPrefixes()[index];
    BallotModel.Tally tally = createTally(index);
    isExpiring[index] =
        settings.votes() == VotePattern.DELAYED
            && DelayedPattern.classify(idPrefix) == DelayedPattern.Kind.EXPIRING;
    if (hasAnswers && isSampled(index)) {
      // Without a deciding answer, the latency counts from the submission.
      tally
          .findDecidingTimeMs(answers.listAnswers(idPrefix))
          .ifPresent(timeMs -> originsUs[index] = (timeMs - settings.startTimeMs()) * 1000);
    }
    isUnreachable[index] =
        outages.hasSegment(
            proposals.scheduledUs()[index] / 1000,
            proposals.getCompletionUs(index) / 1000,
            segment -> !tally.isDecidableWithout(segment.stoppedNodeIds()));
    int result = proposals.results()[index];
    isWrong[index] =
        proposals.isVerified(index)
            && result != tally.getExpectedOutcome().ordinal()
            && !(isUnreachable[index] && result == Outcome.EXPIRED.ordinal());
  }

  private boolean isSampled(int index) {
    return !hasAnswers
        || AnswerLog.isSampled(proposals.proposalIdPrefixes()[index], genesisNodeCount);
  }

  /** Returns the time from {@code getOriginUs} until the verified receipt. */
  private Quantiles computeDelays(IntPredicate isSelected, IntToLongFunction getOriginUs) {
    return new Quantiles(
        proposals
            .streamIndexes()
            .filter(isSelected)
            .mapToLong(
                index ->
                    proposals.isVerified(index)
                        ? proposals.getCompletionUs(index) - getOriginUs.applyAsLong(index)
                        : Samples.INFINITE_US));
  }

  /** Returns the latency fields of the selected proposals that get enough answers. */
  private ObjectNode summarizeLatencies(IntPredicate isSelected) {
    IntPredicate isDecided = isSelected.and(index -> !isExpiring[index]);
    IntPredicate isCounted = isDecided.and(this::isSampled);
    ObjectNode json = Output.createObject();
    json.set("latency_ms", computeDelays(isCounted, index -> originsUs[index]).toJson());
    if (settings.votes() == VotePattern.DELAYED) {
      json.put("latency_sample_count", proposals.streamIndexes().filter(isCounted).count());
      json.set("raw_latency_ms", computeLatencies(proposals, isDecided).toJson());
    }
    return json;
  }

  /**
   * Returns the fields that tell the proposals that need the paused nodes from the others. The
   * latencies cover all that do not, also after the resume. {@code recovery_ms} runs from the
   * resume until the earlier ones that do have receipts, and the p99 of later ones stays below
   * {@code limitMs}.
   */
  public ObjectNode summarizePause(Set<String> pausedNodeIds, long resumeMs, long limitMs) {
    boolean[] needsPausedNodes = new boolean[isWrong.length];
    proposals
        .streamIndexes()
        .parallel()
        .forEach(
            index ->
                needsPausedNodes[index] = !createTally(index).isDecidableWithout(pausedNodeIds));
    IntPredicate isDecidable = index -> !needsPausedNodes[index];
    JsonNode drainMs =
        computeDelays(
                index ->
                    needsPausedNodes[index]
                        && !isExpiring[index]
                        && proposals.scheduledUs()[index] < resumeMs * 1000,
                _ -> resumeMs * 1000)
            .getQuantileMs(1000);
    ObjectNode json = summarizeLatencies(isDecidable);
    json.set("by_threshold", summarizeThresholds(isDecidable));
    json.set("drain_ms", drainMs);
    return json.put(
        "recovery_ms",
        Math.max(drainMs.asDouble(), computeRecoveryMs(isDecidable.negate(), resumeMs, limitMs)));
  }

  /** Returns the time from {@code fromMs} until the load's p99 stays below {@code limitMs}. */
  public double computeRecoveryMs(long fromMs, long limitMs) {
    return computeRecoveryMs(_ -> true, fromMs, limitMs);
  }

  /**
   * Returns the time from {@code fromMs} to the end of the last second whose selected proposals
   * have a p99 of {@code limitMs} or more. It is infinite if that is the load's last second.
   */
  private double computeRecoveryMs(IntPredicate isSelected, long fromMs, long limitMs) {
    long recoveredUs = fromMs * 1000;
    for (long startUs = recoveredUs; startUs < settings.getMeasuredEndUs(); startUs += SECOND_US) {
      Range<Long> second = Range.closedOpen(startUs, startUs + SECOND_US);
      IntPredicate isInSecond = index -> second.contains(proposals.scheduledUs()[index]);
      if (summarizeLatencies(isInSecond.and(isSelected)).at("/latency_ms/p99").asDouble()
          >= limitMs) {
        recoveredUs = second.upperEndpoint();
      }
    }
    return recoveredUs >= settings.getMeasuredEndUs()
        ? Double.POSITIVE_INFINITY
        : recoveredUs / 1e3 - fromMs;
  }

  private ObjectNode summarizeThresholds(IntPredicate isCounted) {
    ObjectNode thresholds = Output.createObject();
    for (int percent : Arrays.stream(proposals.thresholdPercents()).distinct().sorted().toArray()) {
      IntPredicate isSelected =
          isCounted.and(index -> proposals.thresholdPercents()[index] == percent);
      thresholds.set(
          Integer.toString(percent),
          summarizeCounts(proposals, isSelected).setAll(summarizeLatencies(isSelected)));
    }
    return thresholds;
  }

  /** Returns 1 after any wrong answer, 3 if no proposal got a receipt, and otherwise 0. */
  int getExitCode() {
    if (proposals.streamIndexes().anyMatch(index -> isWrong[index]) || countStaleHeads() > 0) {
      return ExitCode.NEGATIVE_RESULT;
    }
    return receiptTimesUs.length == 0 && isWrong.length > 0
        ? ExitCode.UNAVAILABLE
        : ExitCode.SUCCESS;
  }

  public ObjectNode toJson() {
    IntPredicate isMeasured = index -> settings.isMeasured(proposals.scheduledUs()[index]);
    IntPredicate isReachable = isMeasured.and(index -> !isUnreachable[index]);
    ObjectNode json = summarizeCounts(proposals, isMeasured);
    IntPredicate hasWrongOutcome = index -> isWrong[index];
    IntPredicate hasExpired = index -> proposals.results()[index] == Outcome.EXPIRED.ordinal();
    json.put(
            "refused_count",
            countProposals(isMeasured.and(index -> proposals.results()[index] == Samples.REFUSED)))
        .put("wrong_outcome_count", countProposals(hasWrongOutcome))
        .put("unexpected_expiry_count", countProposals(hasWrongOutcome.and(hasExpired)))
        .put("wrong_decision_count", countProposals(hasWrongOutcome.and(hasExpired.negate())));
    long receiptCount = Arrays.stream(receiptTimesUs).filter(settings::isMeasured).count();
    json.put(
        "decisions_per_second", Quantiles.roundTo(receiptCount * 1e3 / settings.durationMs(), 1));
    List<NodeTrace> nodes = recording.nodes();
    json.put(
        "ballots_recorded_per_second",
        Math.round(
            NodeReport.computeMedian(nodes, usage -> usage.computeRate(usage.ballotCount()))));
    json.setAll(summarizeLatencies(isReachable));
    if (settings.votes() == VotePattern.DELAYED) {
      json.put("latency_origin", hasAnswers ? "deciding_answer" : "submission");
      json.set(
          "expiry_delay_ms",
          computeDelays(
                  isReachable.and(index -> isExpiring[index]),
                  index ->
                      proposals.scheduledUs()[index] + DelayedPattern.EXPIRY_INTERVAL_MS * 1000)
              .toJson());
    }
    json.put(
        "max_commit_gap_ms",
        computeMaxGapMs(settings.getMeasuredStartUs(), settings.getMeasuredEndUs()));
    json.put("max_receipt_interval_ms", computeMaxReceiptIntervalMs());
    Optional<NodeReport.Lag> maxLag =
        lags.stream()
            .filter(lag -> settings.isMeasured(lag.timeMs() * 1000))
            .max(Comparator.comparingLong(NodeReport.Lag::lagMs));
    json.put("max_node_lag_ms", maxLag.map(NodeReport.Lag::lagMs).orElse(null));
    json.put("max_lag_node_id", maxLag.map(NodeReport.Lag::nodeId).orElse(null));
    json.put(
        "blocks_per_second",
        Quantiles.roundTo(
            NodeReport.computeMedian(nodes, usage -> usage.computeRate(usage.blockCount())), 1));
    json.put(
        "nullified_window_count",
        Math.round(NodeReport.computeMedian(nodes, NodeTrace.Usage::nullifiedWindowCount)));

    json.set("by_threshold", summarizeThresholds(isReachable));
    ObjectNode outcomeCounts = json.putObject("outcome_counts");
    Arrays.stream(Outcome.values())
        .forEach(
            outcome ->
                outcomeCounts.put(
                    Json.toName(outcome),
                    proposals
                        .streamIndexes()
                        .filter(isMeasured)
                        .filter(index -> proposals.results()[index] == outcome.ordinal())
                        .count()));
    json.set("error_counts", Json.MAPPER.valueToTree(recording.errorCounts()));
    if (!outages.getOutages().isEmpty()) {
      json.set(
          "unreachable",
          summarizeSamples(proposals, isMeasured.and(index -> isUnreachable[index])));
      addOutages(json);
    }
    if (settings.warmupMs() > 0) {
      json.set("warmup", summarizeSamples(proposals, isMeasured.negate()));
    }
    if (settings.headReadRate() > 0) {
      Samples reads = recording.headReads();
      json.set(
          "head_reads",
          summarizeSamples(reads, index -> settings.isMeasured(reads.scheduledUs()[index]))
              .put("stale_count", countStaleHeads()));
    }
    json.put("epoch_count", Arrays.stream(proposals.epochs()).distinct().count());
    json.put("observed_node_count", nodes.size());
    json.set("per_node", NodeReport.summarizeUsage(nodes));
    json.set("generators", Json.MAPPER.valueToTree(recording.generators()));
    json.set("settings", Json.MAPPER.valueToTree(settings));
    json.set("time_series", computeTimeSeries());
    return json;
  }

  private long countProposals(IntPredicate isSelected) {
    return proposals.streamIndexes().filter(isSelected).count();
  }

  private long countStaleHeads() {
    return Arrays.stream(recording.headReads().results())
        .filter(result -> result == Samples.STALE_HEAD)
        .count();
  }

  private void addOutages(ObjectNode json) {
    json.put("outage_count", outages.getOutages().size());
    ArrayNode rows = json.putArray("outages");
    outages.getOutages().stream()
        .sorted(Comparator.comparingLong(Outages.Outage::startMs))
        .limit(MAX_LISTED_OUTAGE_COUNT)
        .forEach(
            outage ->
                rows.addObject()
                    .put("node_id", outage.nodeId())
                    .put("start_ms", outage.startMs())
                    .put(
                        "end_ms",
                        outage.endMs() == Long.MAX_VALUE ? null : Long.valueOf(outage.endMs())));
  }

  private static ObjectNode summarizeCounts(Samples samples, IntPredicate isSelected) {
    long offeredCount = samples.streamIndexes().filter(isSelected).count();
    long verifiedCount =
        samples.streamIndexes().filter(isSelected.and(samples::isVerified)).count();
    return Output.createObject()
        .put("offered_count", offeredCount)
        .put("verified_count", verifiedCount)
        .put("failed_count", offeredCount - verifiedCount);
  }

  private static ObjectNode summarizeSamples(Samples samples, IntPredicate isSelected) {
    return summarizeCounts(samples, isSelected)
        .set("latency_ms", computeLatencies(samples, isSelected).toJson());
  }

  private static Quantiles computeLatencies(Samples samples, IntPredicate isSelected) {
    return new Quantiles(
        samples.streamIndexes().filter(isSelected).mapToLong(samples::getLatencyUs));
  }

  /** Returns the index of the first receipt at or after {@code timeUs}. */
  private int findReceiptIndex(long timeUs) {
    int position = Arrays.binarySearch(receiptTimesUs, timeUs);
    int index = position >= 0 ? position : -position - 1;
    while (index > 0 && receiptTimesUs[index - 1] == timeUs) {
      index--;
    }
    return index;
  }

  /**
   * Returns the longest time without a receipt that overlaps the interval. A gap starts no earlier
   * than the load does, and ends with the interval if no receipt follows.
   */
  private double computeMaxGapMs(long startUs, long endUs) {
    int index = findReceiptIndex(startUs);
    long loadStartUs = startUs >= settings.getMeasuredStartUs() ? settings.getMeasuredStartUs() : 0;
    long previousUs = Math.max(loadStartUs, index > 0 ? receiptTimesUs[index - 1] : 0);
    long maxGapUs = 0;
    for (; previousUs < endUs; index++) {
      long nextUs = index < receiptTimesUs.length ? receiptTimesUs[index] : endUs;
      maxGapUs = Math.max(maxGapUs, nextUs - previousUs);
      previousUs = nextUs;
    }
    return Quantiles.toMilliseconds(maxGapUs);
  }

  /** Like the longest gap, without the first proposal's latency unless no receipt follows it. */
  private double computeMaxReceiptIntervalMs() {
    long startUs = settings.getMeasuredStartUs();
    if (receiptTimesUs.length > 0 && receiptTimesUs[0] < settings.getMeasuredEndUs()) {
      startUs = Math.max(startUs, receiptTimesUs[0] + 1);
    }
    return computeMaxGapMs(startUs, settings.getMeasuredEndUs());
  }

  /** Returns one row per second. Latencies belong to the second of the scheduled time. */
  private ArrayNode computeTimeSeries() {
    int secondCount = Math.toIntExact(Math.ceilDiv(settings.getMeasuredEndUs(), SECOND_US));
    List<LongStream.Builder> latenciesUs =
        Stream.generate(LongStream::builder).limit(secondCount).toList();
    long[] offeredCounts = new long[secondCount];
    long[] unreachableCounts = new long[secondCount];
    for (int index = 0; index < isUnreachable.length; index++) {
      int second = (int) (proposals.scheduledUs()[index] / SECOND_US);
      offeredCounts[second]++;
      if (isUnreachable[index]) {
        unreachableCounts[second]++;
      } else if (!isExpiring[index]) {
        latenciesUs.get(second).add(proposals.getLatencyUs(index));
      }
    }
    Map<Long, Long> maxLagsMs =
        lags.stream()
            .collect(
                Collectors.toMap(
                    lag -> Math.floorDiv(lag.timeMs(), 1000), NodeReport.Lag::lagMs, Math::max));
    ArrayNode rows = Output.createArray();
    for (int second = 0; second < secondCount; second++) {
      long startUs = second * SECOND_US;
      long endUs = Math.min(startUs + SECOND_US, settings.getMeasuredEndUs());
      Quantiles quantiles = new Quantiles(latenciesUs.get(second).build());
      ObjectNode row =
          rows.addObject()
              .put("second", second)
              .put("offered_count", offeredCounts[second])
              .put("unreachable_count", unreachableCounts[second])
              .put("receipt_count", findReceiptIndex(endUs) - findReceiptIndex(startUs));
      row.set("p50_ms", quantiles.getQuantileMs(500));
      row.set("p99_ms", quantiles.getQuantileMs(990));
      row.put(
          "max_gap_ms",
          offeredCounts[second] == 0 ? null : Double.valueOf(computeMaxGapMs(startUs, endUs)));
      row.put("max_node_lag_ms", maxLagsMs.get((long) second));
    }
    return rows;
  }
}
