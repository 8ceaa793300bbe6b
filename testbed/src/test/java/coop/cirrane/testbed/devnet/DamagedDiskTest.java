package coop.cirrane.testbed.devnet;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.LedgerStorage;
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

/** Four real nodes in one process, with damaged blocks. */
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

  private Devnet startNetwork() throws IOException {
    Devnet devnet = new Devnet(directory.resolve("network"));
    new NetworkCreator(
            devnet,
            null,
            resources.add(PortReservation.reserveEphemeral(4))::getPort,
            null,
            new NodeOverrides())
        .createNetwork(WeightTable.createUniform(4));
    for (DevnetNode node : devnet.readNodes()) {
      nodes.add(CirraneNode.start(NodeConfig.read(devnet.getConfigFile(node.nodeId()))));
    }
    return devnet;
  }

  @CanIgnoreReturnValue
  private Entry.Decision passProposal(Devnet devnet, String key) throws IOException {
    DevnetNode node = devnet.readNodes().getFirst();
    Path genesis = devnet.getGenesisFile();
    Path receiptFile = directory.resolve(key + ".json");
    assertExitCode(
        0,
        "propose",
        "--node",
        node.apiUrl(),
        "--genesis",
        genesis,
        "--member-key",
        devnet.getMemberKeyFile(node.memberId()),
        "--type",
        "dispatch_rule",
        "--key",
        key,
        "--value",
        "1",
        "--receipt",
        receiptFile,
        "--timeout",
        "120s");
    return (Entry.Decision) Json.readFile(receiptFile, Receipt.class).entry().content();
  }

  /** Damages the first block that holds {@code digest}. */
  private static void damageBlock(NodeConfig config, Digest digest) throws IOException {
    Path segment = TestFiles.listSegments(config.dataDirectory()).getFirst();
    TestFiles.flipBit(segment, Bytes.indexOf(Files.readAllBytes(segment), digest.toBytes()));
  }

  private static void awaitReceipts(Devnet devnet, Entry.Decision decision) throws IOException {
    for (DevnetNode node : devnet.readNodes()) {
      assertExitCode(
          0,
          "receipt",
          decision.proposalId(),
          "--node",
          node.apiUrl(),
          "--genesis",
          devnet.getGenesisFile(),
          "--timeout",
          "120s");
    }
  }

  /** No node's log reaches the last decision, so only an orphan can supply it. */
  @Test
  void runningNodesExecuteTheirOrphanedBlocks() throws IOException {
    Devnet devnet = startNetwork();
    Entry.Decision first = passProposal(devnet, "first");
    awaitReceipts(devnet, first);
    Entry.Decision last = passProposal(devnet, "last");
    awaitReceipts(devnet, last);
    List<NodeConfig> configs = nodes.stream().map(CirraneNode::getConfig).toList();
    nodes.forEach(CirraneNode::close);
    nodes.clear();
    for (NodeConfig config : configs) {
      damageBlock(config, nodes.size() < 2 ? first.proposalId() : last.proposalId());
      LedgerStorage.deleteDirectory(config.dataDirectory().resolve(LedgerStorage.INDEX_DIRECTORY));
      // On a longer ledger, consensus has overwritten its copies of these blocks.
      LedgerStorage.deleteDirectory(config.dataDirectory().resolve("blocks"));
      nodes.add(CirraneNode.start(config));
    }

    passProposal(devnet, "new");
    awaitReceipts(devnet, last);
  }

  @Test
  void nodeServesTheReceiptFromPeersAndRepairsItself() throws IOException {
    Devnet devnet = startNetwork();
    List<DevnetNode> descriptions = devnet.readNodes();
    DevnetNode damaged = descriptions.getFirst();
    Path genesis = devnet.getGenesisFile();
    Entry.Decision decision = passProposal(devnet, "reserve");

    NodeConfig config = nodes.getFirst().getConfig();
    nodes.getFirst().close();
    damageBlock(config, decision.ballotsHash());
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
