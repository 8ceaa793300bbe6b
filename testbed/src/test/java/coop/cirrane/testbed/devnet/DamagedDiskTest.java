package coop.cirrane.testbed.devnet;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.primitives.Bytes;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four real nodes in one process, one of which has a damaged block. */
class DamagedDiskTest {
  @TempDir private Path directory;
  private final List<CirraneNode> nodes = new ArrayList<>();
  private final Resources resources = new Resources();

  @AfterEach
  void stopNodes() {
    nodes.forEach(CirraneNode::close);
    resources.close();
  }

  private static void assertExitCode(int expected, Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertEquals(expected, result.exitCode(), result.toString());
  }

  @Test
  void nodeServesTheReceiptFromPeersAndRepairsItself() throws IOException {
    Devnet devnet = new Devnet(directory.resolve("network"));
    new NetworkCreator(
            devnet,
            null,
            resources.add(PortReservation.reserveEphemeral(4))::getPort,
            null,
            new NodeOverrides())
        .createNetwork(WeightTable.createUniform(4));
    List<DevnetNode> descriptions = devnet.readNodes();
    for (DevnetNode node : descriptions) {
      nodes.add(CirraneNode.start(NodeConfig.read(devnet.getConfigFile(node.nodeId()))));
    }
    DevnetNode damaged = descriptions.getFirst();
    Path genesis = devnet.getGenesisFile();
    Path receiptFile = directory.resolve("receipt.json");
    assertExitCode(
        0,
        "propose",
        "--node",
        damaged.apiUrl(),
        "--genesis",
        genesis,
        "--member-key",
        devnet.getMemberKeyFile(damaged.memberId()),
        "--type",
        "dispatch_rule",
        "--key",
        "reserve",
        "--value",
        "1",
        "--receipt",
        receiptFile,
        "--timeout",
        "120s");
    Entry.Decision decision =
        (Entry.Decision) Json.readFile(receiptFile, Receipt.class).entry().content();

    NodeConfig config = nodes.getFirst().getConfig();
    nodes.getFirst().close();
    Path segment = TestFiles.listSegments(config.dataDirectory()).getFirst();
    TestFiles.flipBit(
        segment, Bytes.indexOf(Files.readAllBytes(segment), decision.ballotsHash().toBytes()));
    assertExitCode(1, "audit", "--data-dir", config.dataDirectory(), "--genesis", genesis);
    nodes.set(0, CirraneNode.start(config));

    assertExitCode(
        0,
        "receipt",
        decision.proposalId(),
        "--node",
        damaged.apiUrl(),
        "--genesis",
        genesis,
        "--timeout",
        "120s");
    // The client retries until the repair lets the node serve its blocks again.
    assertExitCode(
        0, "audit", "--node", damaged.apiUrl(), "--genesis", genesis, "--timeout", "120s");
    assertExitCode(0, "audit", "--data-dir", config.dataDirectory(), "--genesis", genesis);
    String urls =
        descriptions.stream()
            .map(node -> node.apiUrl().toString())
            .collect(Collectors.joining(","));
    assertExitCode(
        0, "audit", "--node", urls, "--genesis", genesis, "--follow", "--duration", "1s");
  }
}
