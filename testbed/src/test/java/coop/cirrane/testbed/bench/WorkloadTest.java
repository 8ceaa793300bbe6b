package coop.cirrane.testbed.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.votes.VotePattern;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final BenchSettings SETTINGS =
      new BenchSettings(
          Digest.ZERO, 1000, VotePattern.BLOCS, 1, 1, 10, 0, 10_000, 5_000, 90_000, 1_000_000);

  private final Workload workload = new Workload(SETTINGS, WeightTable.createUniform(4));
  private final SplittableRandom random = new SplittableRandom(1);

  private static <T> double computeFraction(List<T> values, Predicate<T> predicate) {
    return (double) values.stream().filter(predicate).count() / values.size();
  }

  @Test
  void arrivalsArePoissonAndSkipTheIdlePeriod() {
    long[] timesUs = workload.drawArrivalTimesUs(1000, random);
    assertEquals(100_000, timesUs.length, 1_500);
    assertTrue(
        Arrays.stream(timesUs)
            .allMatch(timeUs -> timeUs < 10_000_000 || SETTINGS.isMeasured(timeUs)));
    List<Long> intervalsUs =
        IntStream.range(1, timesUs.length)
            .mapToObj(index -> timesUs[index] - timesUs[index - 1])
            .toList();
    assertEquals(
        Math.exp(-2), computeFraction(intervalsUs, intervalUs -> intervalUs > 2000), 0.005);
    assertEquals(0, workload.drawArrivalTimesUs(0, random).length);
  }

  @Test
  void proposalsFollowTheReferenceDistributions() {
    MemberInfo member = MemberKey.generate("m").toMemberInfo();
    List<Proposal> proposals =
        Stream.generate(
                () -> workload.drawProposal(member, Workload.drawType(random), 2_000_000, random))
            .limit(50_000)
            .toList();
    assertEquals(
        0.7, computeFraction(proposals, proposal -> proposal.type().equals("dispatch_rule")), 0.01);
    assertEquals(
        0.1, computeFraction(proposals, proposal -> proposal.type().equals("bylaw")), 0.01);
    assertEquals(
        0.9, computeFraction(proposals, proposal -> proposal.value().length() <= 256), 0.01);
    assertEquals(
        0.01, computeFraction(proposals, proposal -> proposal.value().length() > 1024), 0.002);
    // The harmonic number of 100,000 is 12.09.
    assertEquals(
        1 / 12.09, computeFraction(proposals, proposal -> proposal.key().equals("blocs/0")), 0.005);
    for (Proposal proposal : proposals) {
      assertEquals(1_062_000, proposal.deadlineMs());
      assertTrue(proposal.value().length() >= 64 && proposal.value().length() <= 8192);
      assertTrue(Json.parse(proposal.value(), JsonNode.class).isTextual());
    }
  }

  @Test
  void shardsPartitionTheLoadOfMembersThatSpanRegions() {
    List<DevnetNode> nodes =
        IntStream.range(0, 12)
            .mapToObj(
                index ->
                    new DevnetNode(
                        "n" + index,
                        "m" + index % 3,
                        1,
                        index % 2 == 0 ? "north" : "east",
                        "h",
                        URI.create("http://h:" + (index + 1)),
                        null))
            .toList();
    List<LoadPlan.Target> targets = new ArrayList<>();
    for (String region : List.of("north", "east")) {
      for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
        LoadPlan plan = LoadPlan.create(nodes, 100, region, shardIndex, 2);
        assertEquals(0.25, plan.computeTotalShare(), 1e-9);
        assertTrue(
            plan.targets().stream().allMatch(target -> target.node().region().equals(region)));
        targets.addAll(plan.targets());
      }
    }
    assertEquals(
        Set.copyOf(LoadPlan.create(nodes, 100, null, 0, 1).targets()), Set.copyOf(targets));
    assertEquals(
        6.0 / 11,
        targets.stream()
            .filter(target -> target.node().memberId().equals("m0"))
            .mapToDouble(LoadPlan.Target::share)
            .sum(),
        1e-9);
    for (LoadPlan.Target target : targets) {
      assertEquals(target.node().apiUrl(), target.urls().getFirst());
      assertTrue(
          target.urls().stream()
              .limit(4)
              .allMatch(
                  url -> nodes.get(url.getPort() - 1).memberId().equals(target.node().memberId())));
    }
  }
}
