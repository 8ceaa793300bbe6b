package coop.cirrane.testbed.replay;

import coop.cirrane.testbed.votes.VotePattern;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The arguments of {@link ReplayBenchmark}. */
final class ReplayOptions {
  @Option(names = "--launcher", required = true, description = "The bin/cirrane of the node.")
  Path launcher;

  @Option(names = "--core", required = true, description = "The core of the node.")
  int core;

  @Option(names = "--spare-core", required = true, description = "For its warm-up's compiler.")
  int spareCore;

  @Option(names = "--directory", description = "The parent of the temporary directory.")
  Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keep the node's directory and log.")
  boolean keepsDirectory;

  @Option(names = "--nodes", description = "The number of nodes, at least 200.")
  int nodeCount = 600;

  @Option(names = "--rank", description = "The node's rank by weight; 0 is the heaviest.")
  int rank = 0;

  @Option(names = "--votes", description = "unanimous, blocs, independent or delayed.")
  VotePattern votes = VotePattern.DELAYED;

  @Option(names = "--rate", description = "Proposals per second.")
  int rate = 3_000;

  @Option(names = "--leader", description = "The node leads every window.")
  boolean isLeader;

  @Option(names = "--alternate", description = "The node leads every second window.")
  boolean isAlternating;

  @Option(names = "--block-interval-ms", description = "That of the emulated leaders.")
  int blockIntervalMs = 80;

  @Option(names = "--backlog", description = "Proposals that are opened first and get no ballot.")
  int backlogCount = 0;

  @Option(names = "--value-bytes", description = "The size of each value of the backlog.")
  int backlogValueBytes = 160;

  @Option(names = "--warmup-s")
  int warmupSeconds = 45;

  @Option(names = "--duration-s", description = "The measured time.")
  int durationSeconds = 20;

  @Option(names = "--overload-s", description = "Triple the rate at the start of the measurement.")
  int overloadSeconds = 0;

  @Option(
      names = "--epoch-change",
      arity = "0..1",
      fallbackValue = "1",
      description = "Change so many weights, by default one, when the measurement starts.")
  int weightChangeCount;

  @Option(names = "--pause-s", description = "Pause the node, and measure from its resumption.")
  int pauseSeconds = 0;

  @Option(
      names = "--pause-heaviest-s",
      description = "Withhold the three heaviest voters' ballots, and measure from their return.")
  int heaviestPauseSeconds = 0;

  @Option(names = "--client-rate", description = "The part of --rate that goes to the node's API.")
  int clientRate = 0;

  @Option(names = "--restart", description = "Kill the node, and measure from its start.")
  boolean restarts;

  @Option(names = "--profile", description = "Write a JFR recording of the measured time here.")
  Path profileFile;

  @Option(names = "--seed")
  long seed = System.nanoTime();

  @Option(names = "--help", usageHelp = true)
  boolean showsHelp;
}
