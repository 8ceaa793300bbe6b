package coop.cirrane.cli.devnet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.cli.weights.WeightTable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin with the options that describe a new network. */
final class CreationOptions {
  private static final int DEFAULT_LAYOUT_BASE_PORT = 7_000;

  @Mixin NodeOverrides overrides;

  @Option(names = "--nodes", paramLabel = "N", description = "Create N nodes of equal weight.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--weights",
      paramLabel = "CSV",
      description = "Create the nodes of a table: node_id, member_id, weight, optionally region.")
  private @Nullable Path weightsFile;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first of two ports per node on a host (default: a free range below 16384; 7000 in a layout).")
  private @Nullable Integer basePort;

  @Option(
      names = "--policy",
      paramLabel = "FILE",
      description = "The ballot policy of every node (default: approve).")
  private @Nullable Path policyFile;

  boolean isAnyGiven() {
    return nodeCount != null || weightsFile != null || basePort != null || policyFile != null;
  }

  void createNetwork(Devnet devnet, @Nullable HostTable hosts) throws IOException {
    checkArgument(
        !devnet.exists(),
        "%s holds a network already; pass only --dir to start it, or choose another directory",
        devnet.getDirectory());
    checkArgument(
        (nodeCount == null) != (weightsFile == null),
        "a new network needs exactly one of --nodes and --weights");
    WeightTable weights =
        weightsFile != null
            ? WeightTable.read(weightsFile)
            : WeightTable.createUniform(requireNonNull(nodeCount));
    int port =
        basePort != null
            ? basePort
            : hosts == null ? Ports.findBasePort(weights.rows().size()) : DEFAULT_LAYOUT_BASE_PORT;
    new NetworkCreator(devnet, hosts, port, policyFile, overrides).createNetwork(weights);
  }
}
