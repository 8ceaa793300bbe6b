package coop.cirrane.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until a signal or a failure stops it. */
@Command(name = "node", description = "Run a node.")
public final class NodeCommand implements Callable<Integer> {
  /** The option must expire, or the loss of all disks would later start a second chain. */
  private static final Duration MAX_FIRST_START_LEAD = Duration.ofDays(7);

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node.json file.")
  private Path configFile;

  @Option(names = "--data-dir", paramLabel = "DIRECTORY", description = "Overrides data_directory.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--first-start-until",
      paramLabel = "TIME",
      description =
          "For a new ledger on empty volumes: until this time, such as 2027-04-01T12:00:00Z and at"
              + " most 7 days ahead, a node without a journal may sign the ledger's first block.")
  private @Nullable Instant firstStartUntil;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        dataDirectory == null || !dataDirectory.toString().isBlank(),
        "--data-dir must not be empty");
    checkArgument(
        firstStartUntil == null
            || firstStartUntil.isBefore(Instant.now().plus(MAX_FIRST_START_LEAD)),
        "--first-start-until must be at most %s days ahead, got %s",
        MAX_FIRST_START_LEAD.toDays(),
        firstStartUntil);
    NodeConfig config = NodeConfig.read(configFile);
    CirraneNode node =
        CirraneNode.start(
            dataDirectory == null
                ? config
                : config.withDataDirectory(dataDirectory.toAbsolutePath()));
    if (firstStartUntil != null) {
      long untilMs = firstStartUntil.isBefore(Instant.EPOCH) ? 0 : firstStartUntil.toEpochMilli();
      node.runOnReplica(replica -> replica.allowFirstStart(untilMs));
    }
    node.startTableVerifier();
    new HeapTrimmer(node).start();
    return ServiceProcess.runUntilStopped(node.getTermination(), node::close);
  }
}
