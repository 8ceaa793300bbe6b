package coop.cirrane.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until a signal or a failure stops it. */
@Command(name = "node", description = "Run a node.")
public final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node.json file.")
  private Path configFile;

  @Option(names = "--data-dir", paramLabel = "DIRECTORY", description = "Overrides data_directory.")
  private @Nullable Path dataDirectory;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        dataDirectory == null || !dataDirectory.toString().isBlank(),
        "--data-dir must not be empty");
    // C1 replaces interpreted code, which is urgent. C2 is not (journal/cold-start.md).
    ThreadPriorities.lowerPriority("C2 Compiler", 10);
    EagerCompilation.prepare();
    NodeConfig config = NodeConfig.read(configFile);
    ServiceProcess process = new ServiceProcess();
    CirraneNode node =
        CirraneNode.start(
            dataDirectory == null
                ? config
                : config.withDataDirectory(dataDirectory.toAbsolutePath()));

    node.startTableVerifier();
    // On one core, the collector's concurrent marking yields to the replica and the signatures.
    ThreadPriorities.lowerPriority("G1 Conc", 5);
    EagerCompilation.start();
    return process.runUntilStopped(node.getTermination(), node::close);
  }
}
