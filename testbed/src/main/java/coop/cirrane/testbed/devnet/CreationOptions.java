package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.node.runtime.Resources;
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

  /** Creates a loopback network. Its ports stay reserved until {@code resources} is closed. */
  void createLoopbackNetwork(Devnet devnet, Resources resources) throws IOException {
    WeightTable weights = readWeights(devnet);
    int count = weights.rows().size();
    PortReservation ports =
        resources.add(
            basePort == null
                ? PortReservation.reserveFreeRange(count)
                : PortReservation.reserveRange(new PortRange(basePort), count));
    new NetworkCreator(devnet, null, ports::getPort, policyFile, overrides).createNetwork(weights);
  }

  void createLayout(Devnet devnet, HostTable hosts) throws IOException {
    PortRange ports = new PortRange(basePort == null ? DEFAULT_LAYOUT_BASE_PORT : basePort);
    new NetworkCreator(devnet, hosts, ports::getPort, policyFile, overrides)
        .createNetwork(readWeights(devnet));
  }

  private WeightTable readWeights(Devnet devnet) throws IOException {
    checkArgument(
        !devnet.exists(),
        "%s holds a network already; pass only --dir to start it, or choose another directory",
        devnet.getDirectory());
    checkArgument(
        (nodeCount == null) != (weightsFile == null),
        "a new network needs exactly one of --nodes and --weights");
    return weightsFile != null
        ? WeightTable.read(weightsFile)
        : WeightTable.createUniform(requireNonNull(nodeCount));
  }
}
