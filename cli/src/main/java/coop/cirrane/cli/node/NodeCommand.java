package coop.cirrane.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until a signal or a failure stops it. */
@Command(name = "node", description = "Run a node.")
public final class NodeCommand implements Callable<Integer> {
  /** With the value {@code false}, this environment variable disables the {@link WarmUp}. */
  public static final String WARM_UP_VARIABLE = "CIRRANE_WARM_UP";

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
    NodeConfig config = NodeConfig.read(configFile);
    CirraneNode node =
        CirraneNode.start(
            dataDirectory == null
                ? config
                : config.withDataDirectory(dataDirectory.toAbsolutePath()));

    node.startTableVerifier();
    // On one core, the collector's concurrent marking yields to the replica and the signatures.
    ThreadPriorities.lowerPriority("G1 Conc", 5);
    Resources resources = new Resources();
    if (!"false".equals(System.getenv(WARM_UP_VARIABLE))) {
      Path scratchDirectory = node.getConfig().dataDirectory().resolve("warm-up");
      for (WarmUpLoad load : ServiceLoader.load(WarmUpLoad.class)) {
        resources
            .add(new WarmUp(scratchDirectory, load, new ActivitySampler(node), () -> {}))
            .start();
      }
    }
    resources.add(node);
    return ServiceProcess.runUntilStopped(node.getTermination(), resources::close);
  }
}
