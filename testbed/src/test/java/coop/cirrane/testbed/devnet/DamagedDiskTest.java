package coop.cirrane.testbed.devnet;

import static coop.cirrane.cli.CommandResult.runCommand;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.disk.BlockLog;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.node.storage.TestFiles;
import coop.cirrane.node.storage.segment.SegmentContents;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Damages the first block that holds {@code bytes}. */
  private static void damageBlock(NodeConfig config, byte[] bytes) throws IOException {
    Path segment = TestFiles.listSegments(config.dataDirectory()).getFirst();
    TestFiles.flipBit(segment, Bytes.indexOf(Files.readAllBytes(segment), bytes));
  }

  /**
   * Drops consensus's copies of the blocks that every ledger holds, as a longer ledger would have.
   * A block that was notarized during the stop has no other copy, and stays.
   */
  private static void pruneBlockLogs(List<NodeConfig> configs) throws IOException {
    List<Integer> heights = new ArrayList<>();
    for (NodeConfig config : configs) {
      Path segment = Iterables.getOnlyElement(TestFiles.listSegments(config.dataDirectory()));
      try (SegmentContents contents = SegmentContents.readWholeFile(segment)) {
        heights.add(contents.getCount());
      }
    }
    for (NodeConfig config : configs) {
      Path blockDirectory = config.dataDirectory().resolve("blocks");
      try (BlockLog log = new BlockLog(blockDirectory)) {
        List<SignedBlock> blocks = log.load();
        MoreFiles.deleteDirectoryContents(blockDirectory);
        log.append(
            blocks.stream()
                .filter(signed -> signed.block().header().height() > Collections.min(heights))
                .toList());
      }
    }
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
    pruneBlockLogs(configs);
    for (NodeConfig config : configs) {
      damageBlock(config, (nodes.size() < 2 ? first : last).proposalId().toBytes());
      LedgerStorage.deleteDirectory(config.dataDirectory().resolve(LedgerStorage.INDEX_DIRECTORY));
      nodes.add(CirraneNode.start(config));
    }

    passProposal(devnet, "new");
    awaitReceipts(devnet, last);
  }

  /** Each node lacks one of two consecutive blocks, and only a later head proves them. */
  @Test
  void nodesExchangeBlocksThatDamageSeparatesFromTheirHead() throws IOException {
    Devnet devnet = startNetwork();
    awaitReceipts(devnet, passProposal(devnet, "first"));
    Entry.Decision last = passProposal(devnet, "last");
    awaitReceipts(devnet, last);
    List<NodeConfig> configs = nodes.stream().map(CirraneNode::getConfig).toList();
    nodes.forEach(CirraneNode::close);
    nodes.clear();
    pruneBlockLogs(configs);
    for (NodeConfig config : configs) {
      dropBlockAndFirstHeads(config, nodes.size() < 2 ? 1 : 2);
      LedgerStorage.deleteDirectory(config.dataDirectory().resolve(LedgerStorage.INDEX_DIRECTORY));
      nodes.add(CirraneNode.start(config));
    }

    passProposal(devnet, "new");
    awaitReceipts(devnet, last);
  }

  /** Like a compaction, it removes the heads of the blocks 1 and 2. */
  private static void dropBlockAndFirstHeads(NodeConfig config, long droppedHeight)
      throws IOException {
    Path segment = Iterables.getOnlyElement(TestFiles.listSegments(config.dataDirectory()));
    try (SegmentContents contents = SegmentContents.readWholeFile(segment);
        SegmentLog log =
            new SegmentLog(DurableFiles.getParent(segment), LedgerStorage.MAX_SEGMENT_BYTES)) {
      log.replaceFile(
          1,
          1L + contents.getCount(),
          height -> {
            ArchivedBlock archived =
                ByteReader.decode(requireNonNull(contents.readRecord(height)), ArchivedBlock::read);
            return height == droppedHeight
                ? null
                : new ArchivedBlock(
                        archived.block(),
                        archived.head().filter(_ -> height > 2),
                        archived.entries(),
                        archived.carriedProposals(),
                        archived.snapshotChanges())
                    .encode();
          });
    }
  }

  /** A start reads the block with the recent ballots, but not the opening block. */
  @ParameterizedTest(name = "isOpeningDamaged={0}")
  @ValueSource(booleans = {false, true})
  void nodeServesTheReceiptFromPeersAndRepairsItself(boolean isOpeningDamaged) throws IOException {
    Devnet devnet = startNetwork();
    List<DevnetNode> descriptions = devnet.readNodes();
    DevnetNode damaged = descriptions.getFirst();
    Path genesis = devnet.getGenesisFile();
    Entry.Decision decision = passProposal(devnet, "reserve");

    NodeConfig config = nodes.getFirst().getConfig();
    nodes.getFirst().close();
    damageBlock(
        config,
        isOpeningDamaged
            ? "reserve".getBytes(StandardCharsets.UTF_8)
            : decision.ballotsHash().toBytes());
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
