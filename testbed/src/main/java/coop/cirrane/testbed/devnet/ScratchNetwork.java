package coop.cirrane.testbed.devnet;

import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.Limits;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** A loopback network of four nodes in this process, which takes the paths of a large one. */
public final class ScratchNetwork {
  private ScratchNetwork() {}

  /**
   * Creates and starts the network. It runs until {@code resources} is closed.
   *
   * @param policyFile null for the vote patterns
   */
  public static Devnet start(
      Path directory, @Nullable Path policyFile, int blockIntervalMs, Resources resources)
      throws IOException {
    var devnet = new Devnet(directory);
    // These settings give four nodes the relays and both kinds of ballot record of a large network.
    NodeOverrides overrides =
        CommandLine.populateCommand(
            new NodeOverrides(),
            "--set=replica.direct_send_limit=0",
            "--set=replica.min_ballot_group_size=2",
            "--set=replica.part_bytes=8192",
            "--set=replica.block_interval_ms=" + blockIntervalMs);
    var ports = resources.add(PortReservation.reserveEphemeral(Limits.MIN_NODE_COUNT));
    new NetworkCreator(devnet, null, ports::getPort, policyFile, overrides)
        .createNetwork(WeightTable.createUniform(Limits.MIN_NODE_COUNT));
    for (DevnetNode node : devnet.readNodes()) {
      resources.add(CirraneNode.start(NodeConfig.read(devnet.getConfigFile(node.nodeId()))));
    }
    return devnet;
  }
}
