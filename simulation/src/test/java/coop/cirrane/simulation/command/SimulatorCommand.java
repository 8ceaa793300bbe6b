package coop.cirrane.simulation.command;

import com.google.common.collect.Lists;
import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.VotePattern;
import coop.cirrane.simulation.scenario.LargeScenario;
import coop.cirrane.simulation.scenario.RandomScenario;
import coop.cirrane.simulation.scenario.ReturnScenario;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of bin/simulate. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = LatencyCommand.class)
public final class SimulatorCommand {
  private SimulatorCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulatorCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Command(name = "sweep", description = "Runs random small clusters, one per seed.")
  int runSweep(
      @Option(names = "--first-seed", defaultValue = "0") long firstSeed,
      @Option(names = "--seeds", defaultValue = "1000") long seedCount,
      @Option(names = "--threads", defaultValue = "2") int threadCount) {
    return new Sweep().run(firstSeed, seedCount, threadCount) ? 0 : 1;
  }

  @Command(
      name = "return",
      description = "Times the return of the three heaviest nodes under load.")
  void timeReturn(
      @Option(names = "--absence", defaultValue = "PAUSE") ReturnScenario.Absence absence,
      @Option(names = "--absence-ms", defaultValue = "30000") long absenceMs,
      @Option(names = "--observation-ms", defaultValue = "15000") long observationMs,
      @Option(names = "--rate", defaultValue = "3000") int rate,
      @Option(names = "--independent", description = "Each node votes no with probability 0.1.")
          boolean areVotesIndependent,
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(names = "--trace") boolean isTraced) {
    VotePattern votes = areVotesIndependent ? VotePattern.INDEPENDENT : VotePattern.UNANIMOUS;
    System.out.println(
        new ReturnScenario(seed, rate, votes, isTraced).run(absence, absenceMs, observationMs));
  }

  @Command(name = "trace", description = "Prints every event of one seed.")
  void printTrace(
      @Parameters(paramLabel = "SEED") long seed,
      @Option(names = "--behavior", description = "Gives all faulty nodes this behavior.")
          Optional<BehaviorKind> kind,
      @Option(
              names = "--nodes",
              defaultValue = "7",
              description = "The node count, with --behavior.")
          int nodeCount,
      @Option(names = "--upgrade", description = "Starts from a history of this rules version.")
          Optional<Integer> rulesVersion) {
    RandomScenario scenario =
        kind.map(value -> new RandomScenario(seed, nodeCount, value))
            .orElseGet(() -> new RandomScenario(seed));

    rulesVersion.ifPresent(scenario::startBeforeUpgrade);
    scenario.getOptions().setTraceSink(System.out::println);
    scenario.run();
  }

  @Command(name = "large", description = "Runs one large cluster for each behavior.")
  void runLargeClusters(
      @Option(names = "--nodes", defaultValue = "600") int nodeCount,
      @Option(names = "--seed", defaultValue = "0") long seed,
      @Option(
              names = "--light",
              description = "Makes the lightest nodes faulty instead of the heaviest.")
          boolean areLightNodesFaulty,
      @Option(names = "--direct", description = "Sends blocks without relays.") boolean isDirect,
      @Option(names = "--mixed", description = "Runs one cluster with all of the behaviors.")
          boolean isMixed,
      @Option(names = "--trace") boolean isTraced,
      @Parameters(paramLabel = "BEHAVIOR", description = "Default: all.")
          List<BehaviorKind> kinds) {
    for (List<BehaviorKind> mix :
        Lists.partition(
            kinds == null ? List.of(BehaviorKind.values()) : kinds,
            isMixed ? Integer.MAX_VALUE : 1)) {
      LargeScenario scenario =
          new LargeScenario(
              seed + mix.getFirst().ordinal(), nodeCount, mix, areLightNodesFaulty, !isDirect);
      if (isTraced) {
        scenario.getOptions().setTraceSink(System.out::println);
      }
      SimulatedCluster cluster = scenario.run();
      System.out.printf(
          "%s passed: %d faulty nodes, %d blocks, %d simulated seconds%n",
          mix,
          nodeCount - cluster.getHonestNodes().size(),
          cluster.getInvariants().getBlocks().size(),
          cluster.getEvents().getTimeMs() / 1_000);
    }
  }
}
