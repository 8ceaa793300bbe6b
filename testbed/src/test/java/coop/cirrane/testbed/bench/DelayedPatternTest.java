package coop.cirrane.testbed.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.testbed.votes.AnswerLog;
import coop.cirrane.testbed.votes.DelayedPattern;
import coop.cirrane.testbed.votes.VotePattern;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayedPatternTest {
  /** 200 nodes of 50 members, whose weights fall with their rank. */
  private static final WeightTable WEIGHTS =
      new WeightTable(
          IntStream.range(0, 200)
              .mapToObj(
                  index ->
                      new WeightTable.Row("n" + index, "m" + index % 50, 9_000 / (index + 3), "r"))
              .toList());

  private static final long START_MS = 1_000_000;
  private static final BenchSettings SETTINGS =
      new BenchSettings(Digest.ZERO, 10, VotePattern.DELAYED, 1, 1, 1, 0, 0, 0, 10_000, START_MS);

  private final DelayedPattern pattern = new DelayedPattern(WEIGHTS);
  private final BallotModel model = new BallotModel(VotePattern.DELAYED, WEIGHTS, WEIGHTS);

  private DelayedPattern.Node getNode(WeightTable.Row row) {
    return pattern.findNode(row.nodeId()).orElseThrow();
  }

  private static long findId(DelayedPattern.Kind kind, int nodeCount) {
    return new SplittableRandom(1)
        .longs()
        .filter(id -> DelayedPattern.classify(id) == kind && AnswerLog.isSampled(id, nodeCount))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void workloadHasTheReferenceMixAndOnlyShortDeadlinesExpire() {
    var workload = new Workload(SETTINGS, WEIGHTS);
    var random = new SplittableRandom(1);
    MemberInfo member = MemberKey.generate("m").toMemberInfo();
    Multiset<DelayedPattern.Kind> kinds = HashMultiset.create();
    for (int index = 0; index < 20_000; index++) {
      ProposalType type = Workload.drawType(random);
      Proposal proposal = workload.drawProposal(member, type, 0, random);
      long id = proposal.computeId().word0();
      kinds.add(DelayedPattern.classify(id));
      assertEquals(
          proposal.deadlineMs() == START_MS + 10_000,
          model.createTally(id, type.thresholdPercent()).getExpectedOutcome() == Outcome.EXPIRED);
    }
    assertEquals(0.30, kinds.count(DelayedPattern.Kind.LATE) / 20_000.0, 0.015);
    assertEquals(0.05, kinds.count(DelayedPattern.Kind.HINGED) / 20_000.0, 0.007);
    assertEquals(0.03, kinds.count(DelayedPattern.Kind.EXPIRING) / 20_000.0, 0.005);
  }

  @Test
  void aTwentiethOfTheWeightIsSilentAndResponseTimesAreLognormal() {
    long id = findId(DelayedPattern.Kind.PROMPT, 1);
    long silentWeight =
        WEIGHTS.rows().stream()
            .filter(row -> getNode(row).getChoice(id, 67) == Choice.BLANK)
            .mapToLong(WeightTable.Row::weight)
            .sum();
    assertEquals(0.045, (double) silentWeight / WEIGHTS.computeTotalWeight(), 0.005);
    long[] delaysMs =
        new SplittableRandom(1)
            .longs(100_000)
            .map(getNode(WEIGHTS.rows().getFirst())::getResponseDelayMs)
            .sorted()
            .toArray();
    assertEquals(100, (double) delaysMs[50_000], 3);
    assertEquals(1_000, (double) delaysMs[99_000], 50);
  }

  @ParameterizedTest
  @ValueSource(ints = {67, 75, 80})
  void hingedProposalPassesOnlyWithOneLightLateNode(int thresholdPercent) {
    long id = findId(DelayedPattern.Kind.HINGED, 1);
    List<WeightTable.Row> lateRows =
        WEIGHTS.rows().stream()
            .filter(row -> getNode(row).getAnswerDelayMs(id, thresholdPercent) >= 1_000)
            .toList();
    assertEquals(1, lateRows.size());
    assertTrue(lateRows.getFirst().weight() * 200L < WEIGHTS.computeTotalWeight());
    BallotModel.Tally tally = model.createTally(id, thresholdPercent);
    assertEquals(Outcome.PASSED, tally.getExpectedOutcome());
    assertFalse(tally.isDecidableWithout(Set.of(lateRows.getFirst().nodeId())));
  }

  @Test
  void latencyCountsFromTheDecidingAnswerAndExpiryFromTheDeadline() {
    WeightTable weights = WeightTable.createUniform(4);
    Samples samples = Samples.allocate(new long[] {1_000_000, 2_000_000});
    long hingedId = findId(DelayedPattern.Kind.HINGED, 4);
    samples.proposalIdPrefixes()[0] = hingedId;
    samples.proposalIdPrefixes()[1] = findId(DelayedPattern.Kind.EXPIRING, 4);
    Arrays.fill(samples.thresholdPercents(), 67);
    samples.storeResult(0, Outcome.PASSED.ordinal(), 4_250_000);
    samples.storeResult(1, Outcome.EXPIRED.ordinal(), 12_400_000);
    var recording =
        new Recording(
            Recording.FORMAT_VERSION,
            SETTINGS,
            samples,
            Samples.allocate(new long[0]),
            Map.of(0, weights),
            Map.of(),
            List.of(),
            List.of());
    var heavyLog =
        new AnswerLog(
            1,
            Digest.ZERO,
            List.of("node-000", "node-001"),
            List.of(new AnswerLog.Row(hingedId, START_MS + 1_200, new int[] {0, 90})));
    var lightLog =
        new AnswerLog(
            1,
            Digest.ZERO,
            List.of("node-002", "node-003"),
            List.of(
                new AnswerLog.Row(hingedId, START_MS + 4_000, new int[] {AnswerLog.NO_ANSWER, 0})));

    JsonNode report =
        new BenchReport(
                recording, new AnswerTimes(List.of(heavyLog, lightLog)), new Outages(List.of()))
            .toJson();
    assertEquals(0, report.path("wrong_outcome_count").asInt(-1));
    assertEquals(250, report.at("/by_threshold/67/latency_ms/max").asDouble());
    assertEquals(3_250, report.at("/raw_latency_ms/max").asDouble());
    assertEquals(400, report.at("/expiry_delay_ms/max").asDouble());

    JsonNode partial =
        new BenchReport(recording, new AnswerTimes(List.of(lightLog)), new Outages(List.of()))
            .toJson();
    assertEquals("submission", partial.path("latency_origin").asText());
    assertEquals(3_250, partial.at("/latency_ms/max").asDouble());
  }

  @Test
  void readsOrRefusesAMutatedAnswerLog() {
    var row = new AnswerLog.Row(7, START_MS, new int[] {0, AnswerLog.NO_ANSWER});
    Fuzzer.fuzzDocument(
        Json.toBytes(new AnswerLog(1, Digest.ZERO, List.of("a", "b"), List.of(row))),
        new Random(1),
        1_000,
        input -> {
          var times = new AnswerTimes(List.of(Json.parse(input, AnswerLog.class)));
          assertTrue(times.listAnswers(7).size() <= input.length);
        });
  }
}
