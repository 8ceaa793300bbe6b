package coop.cirrane.testbed.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.testbed.bench.Outages;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.Host;
import coop.cirrane.testbed.scenario.Step.Fault;
import coop.cirrane.testbed.votes.VotePattern;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The times of a run. Every host computes the same ones from the same options, so no host needs to
 * hear from another. Times are milliseconds since the Unix epoch.
 *
 * @param backlogStartMs when the generators start to submit the backlog of the delayed pattern
 * @param weights the genesis weights
 * @param shardCount the number of generators
 */
record Timetable(
    int formatVersion,
    long startMs,
    List<Step> steps,
    long backlogStartMs,
    int backlogCount,
    long endMs,
    WeightTable weights,
    int shardCount) {
  static final int FORMAT_VERSION = 1;
  static final String FILE_NAME = "timetable.json";

  private static final int MEAN_RATE = 7;
  private static final int BACKLOG_SECONDS = 30;
  private static final int OVERLOAD_FACTOR = 3;
  private static final double STALLED_FRACTION = 0.01;
  private static final int WEIGHT_CHANGE_COUNT = 40;
  private static final long STALL_MS = 1_000;
  private static final int RESTART_INTERVAL_SECONDS = 15;
  private static final Set<Fault> COMMAND_FAULTS =
      Set.of(Fault.DELAY, Fault.PARTITION, Fault.SLOW_SYNC);

  /** Their steps are long, and run only if {@code --steps} names them. */
  private static final Set<Fault> OPTIONAL_FAULTS =
      Set.of(
          Fault.RESTART,
          Fault.ROLLING_RESTART,
          Fault.WEIGHT_CHANGES,
          Fault.POWER_LOSS,
          Fault.MASS_RESTART);

  /** When a proposal without a receipt fails, in every step. */
  static final Duration PROPOSAL_TIMEOUT = Duration.ofSeconds(70);

  /**
   * A step at the time scale 1. {@code gapSeconds} without load follow it, so that its last
   * proposals are decided before the next fault or rate begins.
   */
  private record Template(
      String name, VotePattern votes, double rate, Fault fault, int seconds, int gapSeconds) {}

  Timetable {
    checkArgument(
        formatVersion == FORMAT_VERSION,
        "format_version of a timetable must be %s, got %s",
        FORMAT_VERSION,
        formatVersion);
    checkArgument(steps != null && weights != null, "a timetable needs steps and weights");
  }

  /** The steps that can overload the network for good come last. */
  private static List<Template> listTemplates(ScheduleOptions options, int nodeCount) {
    double rate = options.rate;
    VotePattern unanimous = VotePattern.UNANIMOUS;
    VotePattern delayed = VotePattern.DELAYED;
    List<Template> templates =
        Lists.newArrayList(
            new Template("cold", unanimous, rate, Fault.NONE, 30, 2),
            new Template("unanimous", unanimous, rate, Fault.NONE, 30, 1),
            new Template("blocs", VotePattern.BLOCS, rate, Fault.NONE, 25, 1),
            new Template("independent", VotePattern.INDEPENDENT, rate, Fault.NONE, 25, 2),
            new Template("slow-sync", VotePattern.INDEPENDENT, rate, Fault.SLOW_SYNC, 25, 2),
            new Template(Step.MEAN_RATE, unanimous, MEAN_RATE, Fault.NONE, 30, 1),
            new Template("throttle", unanimous, rate, Fault.THROTTLE, 25, 2),
            new Template("delay", unanimous, rate, Fault.DELAY, 20, 2),
            new Template(Step.STALL, unanimous, rate, Fault.STALL, 25, 2),
            new Template("kill-leader", unanimous, rate, Fault.KILL_LEADER, 33, 6),
            new Template("pause-unanimous", unanimous, rate, Fault.PAUSE, 50, 1),
            new Template("pause-blocs", VotePattern.BLOCS, rate, Fault.PAUSE, 50, 1),
            new Template("pause-independent", VotePattern.INDEPENDENT, rate, Fault.PAUSE, 50, 2),
            new Template("flood", unanimous, rate, Fault.FLOOD, 25, 2),
            new Template("partition", unanimous, rate, Fault.PARTITION, 100, 2),
            new Template("power-loss", unanimous, rate, Fault.POWER_LOSS, 80, 2),
            new Template("mass-restart", VotePattern.INDEPENDENT, rate, Fault.MASS_RESTART, 120, 2),
            new Template("delayed", delayed, rate, Fault.NONE, 105, 0),
            new Template("epoch-change", delayed, rate, Fault.EPOCH_CHANGE, 25, 7),
            new Template("weight-changes", delayed, rate, Fault.WEIGHT_CHANGES, 25, 7),
            new Template("pause-delayed", delayed, rate, Fault.PAUSE, 50, 12),
            new Template("restart", delayed, rate, Fault.RESTART, 240, 12),
            new Template(
                "rolling-restart",
                delayed,
                rate,
                Fault.ROLLING_RESTART,
                nodeCount * RESTART_INTERVAL_SECONDS,
                12),
            new Template(Step.OVERLOAD, delayed, OVERLOAD_FACTOR * rate, Fault.NONE, 20, 0),
            new Template(Step.AFTER_OVERLOAD, delayed, rate, Fault.NONE, 20, 12));
    for (int peakRate : options.delayedPeakRates) {
      templates.add(
          new Template(Step.DELAYED_PEAK_PREFIX + peakRate, delayed, peakRate, Fault.NONE, 60, 12));
    }
    for (int peakRate : options.peakRates) {
      templates.add(
          new Template(
              Step.PEAK_PREFIX + peakRate, VotePattern.INDEPENDENT, peakRate, Fault.NONE, 60, 5));
    }
    return templates;
  }

  static Timetable create(ScheduleOptions options, Devnet devnet, long startMs) throws IOException {
    WeightTable weights = WeightTable.fromSnapshot(devnet.readGenesis().snapshot());
    List<Template> templates = listTemplates(options, weights.rows().size());
    List<String> names = Lists.transform(templates, Template::name);
    for (String name : options.stepNames) {
      checkArgument(names.contains(name), "--steps must be among %s, got %s", names, name);
    }
    List<Step> steps = new ArrayList<>();
    long timeMs = startMs + options.startup.toMillis();
    long backlogStartMs = 0;
    for (Template template : templates) {
      if (!isSelected(template, options)) {
        continue;
      }
      checkArgument(
          template.fault() != Fault.PARTITION || groupByRegion(weights).size() > 1,
          "the step partition needs nodes in more than one region");
      if (template.votes() == VotePattern.DELAYED && backlogStartMs == 0) {
        backlogStartMs = timeMs;
        timeMs += options.scaleToMs(BACKLOG_SECONDS);
      }
      long durationMs = options.scaleToMs(template.seconds());
      steps.add(
          new Step(
              template.name(),
              template.votes(),
              template.rate(),
              template.fault(),
              timeMs,
              durationMs));
      timeMs += durationMs + options.scaleToMs(template.gapSeconds());
    }
    Devnet.Manifest manifest = devnet.readManifest();
    return new Timetable(
        FORMAT_VERSION,
        startMs,
        steps,
        backlogStartMs,
        options.backlogCount,
        steps.getLast().getEndMs() + options.drain.toMillis(),
        weights,
        manifest.isLoopback() ? 1 : manifest.listHosts(Host.Role.GENERATOR).size());
  }

  private static boolean isSelected(Template template, ScheduleOptions options) {
    boolean isNamed = options.stepNames.contains(template.name());
    if (COMMAND_FAULTS.contains(template.fault())
        && options.findCommand(template.fault()).isEmpty()) {
      checkArgument(!isNamed, "the step %s needs --%s-command", template.name(), template.name());
      return false;
    }
    return isNamed || (options.stepNames.isEmpty() && !OPTIONAL_FAULTS.contains(template.fault()));
  }

  private static Collection<List<WeightTable.Row>> groupByRegion(WeightTable weights) {
    return Multimaps.asMap(Multimaps.index(weights.rows(), WeightTable.Row::region)).values();
  }

  /** Returns the nodes that the step's fault acts on, if they are known in advance. */
  List<WeightTable.Row> listAffectedNodes(Step step) {
    if (step.fault() == Fault.PARTITION) {
      return Collections.min(
          groupByRegion(weights),
          Comparator.comparingLong(rows -> rows.stream().mapToLong(WeightTable.Row::weight).sum()));
    }
    int count =
        switch (step.fault()) {
          case PAUSE, THROTTLE -> 3;
          case DELAY, EPOCH_CHANGE, RESTART -> 1;
          case WEIGHT_CHANGES -> WEIGHT_CHANGE_COUNT;
          case SLOW_SYNC, ROLLING_RESTART, POWER_LOSS, MASS_RESTART -> weights.rows().size();
          case NONE, KILL_LEADER, STALL, FLOOD, PARTITION -> 0;
        };
    List<WeightTable.Row> heaviest =
        weights.rows().stream()
            .sorted(
                Comparator.comparingInt(WeightTable.Row::weight)
                    .reversed()
                    .thenComparing(WeightTable.Row::nodeId))
            .limit(count)
            .toList();
    return step.fault() == Fault.MASS_RESTART
        ? IntStream.range(0, count / 4).mapToObj(index -> heaviest.get(4 * index + 3)).toList()
        : heaviest;
  }

  /** Returns the affected nodes that lose their disks. */
  List<String> listWipedNodeIds(Step step) {
    return step.fault() == Fault.MASS_RESTART
        ? Lists.transform(
            Lists.partition(listAffectedNodes(step), 3), rows -> rows.getFirst().nodeId())
        : List.of();
  }

  /** Returns the planned stops of nodes in order, in milliseconds since the step's start. */
  List<Outages.Outage> listOutages(Step step) {
    long fromMs = step.getFaultStartMs() - step.startMs();
    long toMs = step.getFaultEndMs() - step.startMs();
    List<Outages.Outage> outages = new ArrayList<>();
    if (EnumSet.of(Fault.PAUSE, Fault.PARTITION, Fault.RESTART).contains(step.fault())
        || step.killsManyNodes()) {
      listAffectedNodes(step)
          .forEach(node -> outages.add(new Outages.Outage(node.nodeId(), fromMs, toMs)));
    } else if (step.fault() == Fault.ROLLING_RESTART) {
      long intervalMs = step.durationMs() / weights.rows().size();
      for (WeightTable.Row node : listAffectedNodes(step)) {
        long stopMs = outages.size() * intervalMs;
        outages.add(new Outages.Outage(node.nodeId(), stopMs, stopMs + intervalMs));
      }
    } else if (step.fault() == Fault.STALL) {
      var random = new SplittableRandom(step.startMs());
      List<WeightTable.Row> nodes = new ArrayList<>(weights.rows());
      int count = Math.max(1, (int) Math.round(nodes.size() * STALLED_FRACTION));
      for (long timeMs = fromMs; timeMs < toMs; timeMs += STALL_MS) {
        Collections.shuffle(nodes, random);
        for (WeightTable.Row node : nodes.subList(0, count)) {
          outages.add(new Outages.Outage(node.nodeId(), timeMs, timeMs + STALL_MS));
        }
      }
    }
    return outages;
  }

  /** Returns the member with the least load of its own. */
  String getFloodingMemberId() {
    return Collections.max(Lists.transform(weights.rows(), WeightTable.Row::memberId));
  }

  static void sleepUntil(long timeMs) throws InterruptedException {
    Thread.sleep(Math.max(0, timeMs - System.currentTimeMillis()));
  }
}
