package coop.cirrane.testbed.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.Host;
import coop.cirrane.testbed.votes.DelayedPattern;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin with the options that all hosts of a run must share. */
final class ScheduleOptions {
  private static final int MAX_RATE = 50_000;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A layout with generator hosts, or a loopback devnet.")
  Path directory;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When the nodes start. Required for a layout (default: now).")
  @Nullable Long startTimeSeconds;

  @Option(
      names = "--startup",
      defaultValue = "45s",
      paramLabel = "DURATION",
      description = "From the start of the nodes to the first load (default: ${DEFAULT-VALUE}).")
  Duration startup;

  @Option(
      names = "--drain",
      defaultValue = "15s",
      paramLabel = "DURATION",
      description = "The least time from the last load to the end (default: ${DEFAULT-VALUE}).")
  Duration drain;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "NAME",
      description = "Run only these steps, in their usual order.")
  List<String> stepNames = new ArrayList<>();

  @Option(
      names = "--rate",
      defaultValue = "3000",
      paramLabel = "R",
      description = "Proposals per second (default: ${DEFAULT-VALUE}).")
  int rate;

  @Option(
      names = "--peak-rates",
      split = ",",
      defaultValue = "10000",
      paramLabel = "R",
      description = "The highest rates to try under independent votes (default: ${DEFAULT-VALUE}).")
  List<Integer> peakRates;

  @Option(
      names = "--delayed-peak-rates",
      split = ",",
      defaultValue = "6000",
      paramLabel = "R",
      description = "The highest rates to try under delayed votes (default: ${DEFAULT-VALUE}).")
  List<Integer> delayedPeakRates;

  @Option(
      names = "--backlog",
      defaultValue = "100000",
      paramLabel = "N",
      description = "Proposals that await manual votes (default: ${DEFAULT-VALUE}).")
  int backlogCount;

  @Option(
      names = "--time-scale",
      defaultValue = "1",
      paramLabel = "FACTOR",
      description = "Multiplies the length of every step, fault and gap (default: 1).")
  double timeScale;

  @Option(
      names = "--delay-command",
      paramLabel = "PROGRAM",
      description =
          "Run with the argument 500 to delay this host's packets by 500 ms, and with 0 to end that. Without it, the step delay is left out.")
  private @Nullable String delayCommand;

  @Option(
      names = "--partition-command",
      paramLabel = "PROGRAM",
      description =
          "Run on each node host of the lightest region, with the argument 1 to cut it off from the other regions, and with 0 to end that. Without it, the step partition is left out.")
  private @Nullable String partitionCommand;

  @Option(
      names = "--slow-sync-command",
      paramLabel = "PROGRAM",
      description =
          "Run on each node host, with the argument 5 to make each sync take 5 ms, and with 0 to end that. Without it, the step slow-sync is left out.")
  private @Nullable String slowSyncCommand;

  /** Returns the program that causes {@code fault}, if it needs one and the user has named it. */
  Optional<String> findCommand(Step.Fault fault) {
    return Optional.ofNullable(
        switch (fault) {
          case DELAY -> delayCommand;
          case PARTITION -> partitionCommand;
          case SLOW_SYNC -> slowSyncCommand;
          default -> null;
        });
  }

  long scaleToMs(int seconds) {
    return Math.round(seconds * 1000 * timeScale);
  }

  Timetable createTimetable(Devnet devnet) throws IOException {
    for (int checkedRate : Iterables.concat(List.of(rate), peakRates, delayedPeakRates)) {
      checkArgument(
          checkedRate >= 1 && checkedRate <= MAX_RATE,
          "--rate, --peak-rates and --delayed-peak-rates must be in 1..%s, got %s",
          MAX_RATE,
          checkedRate);
    }
    checkArgument(
        Set.copyOf(peakRates).size() == peakRates.size(), "--peak-rates must be distinct");
    checkArgument(
        Set.copyOf(delayedPeakRates).size() == delayedPeakRates.size(),
        "--delayed-peak-rates must be distinct");
    checkArgument(
        drain.toMillis() > DelayedPattern.EXPIRY_INTERVAL_MS,
        "--drain must exceed the %s ms after which proposals of the delayed pattern expire",
        DelayedPattern.EXPIRY_INTERVAL_MS);
    checkArgument(backlogCount >= 0, "--backlog must be >= 0, got %s", backlogCount);
    checkArgument(
        timeScale >= 0.01 && timeScale <= 10,
        "--time-scale must be in 0.01..10, got %s",
        Double.valueOf(timeScale));
    Devnet.Manifest manifest = devnet.readManifest();
    checkArgument(
        manifest.isLoopback() || !manifest.listHosts(Host.Role.GENERATOR).isEmpty(),
        "%s has no host with the role generator",
        directory);
    checkArgument(
        devnet.hasVotePatterns(devnet.readNodes().getFirst().nodeId()),
        "the scenarios need a network that was created without --policy");
    return Timetable.create(
        this,
        devnet,
        startTimeSeconds != null ? startTimeSeconds * 1000 : System.currentTimeMillis());
  }
}
