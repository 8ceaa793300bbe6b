package coop.cirrane.node.storage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.Freshness;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.Receipt;
import coop.cirrane.node.CirraneNode;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.SecretFiles;
import coop.cirrane.node.policy.BallotRoutes;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** The directories of four nodes that a release wrote, unpacked from a fixture. */
final class ReleasedCluster implements AutoCloseable {
  static final int NODE_COUNT = 4;
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final Path FIXTURES =
      Path.of(System.getProperty("cirrane.root"), "node/src/test/fixtures");

  /** The first node's policy now contradicts the answers that its webhook gave. */
  private static final String POLICY =
      """
      version: 2
      rules:
        - {when: 'key.startsWith("manual/") || key.startsWith("late/unvoted")', vote: manual}
        - {when: 'key.startsWith("webhook/")', vote: '%s'}
      default: 'yes'
      """;

  private final Path directory;
  private final Resources resources = new Resources();
  private final NodeConfig[] configs = new NodeConfig[NODE_COUNT];
  private final CirraneClient[] clients = new CirraneClient[NODE_COUNT];
  private final JsonNode proposalIds;
  final Genesis genesis;
  final Head lastHead;

  /** Continues from the fixture's last block, so that its deadlines never pass. */
  private final InstantSource clock;

  ReleasedCluster(String commit, Path directory) throws IOException {
    this.directory = directory;
    try (ZipFile archive = new ZipFile(FIXTURES.resolve("cluster-" + commit + ".zip").toFile())) {
      for (ZipEntry entry : Collections.list(archive.entries())) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive.getInputStream(entry), file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      }
    }
    genesis = Json.readFile(directory.resolve("genesis.json"), Genesis.class);
    proposalIds = Json.readFile(directory.resolve("proposal-ids.json"), JsonNode.class);
    lastHead = readHead("last");
    clock =
        InstantSource.offset(
            InstantSource.system(),
            Duration.ofMillis(lastHead.header().timestampMs() - System.currentTimeMillis())
                .plusHours(1));
  }

  Path getDataDirectory(int nodeIndex) {
    return directory.resolve("data/node-00" + nodeIndex);
  }

  Digest getProposalId(String name) {
    return Digest.fromHex(proposalIds.required(name).asText());
  }

  Head readHead(String name) throws IOException {
    ObjectNode file =
        Json.readFile(directory.resolve("proofs/head-" + name + ".json"), ObjectNode.class);
    return Json.MAPPER.convertValue(file.without("transitions"), Head.class);
  }

  List<Receipt> readReceipts() throws IOException {
    List<Receipt> receipts = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve("proofs"), "receipt-*")) {
      for (Path file : files) {
        receipts.add(Json.readFile(file, Receipt.class));
      }
    }
    return receipts;
  }

  void startNodes() throws IOException {
    startNodes(0, 1, 2, 3);
  }

  void startNodes(int... nodeIndexes) throws IOException {
    if (Stream.of(configs).allMatch(Objects::isNull)) {
      TestSupport.lockFixturePorts(resources, "fixture");
    }
    for (int index : nodeIndexes) {
      Path nodeDirectory = directory.resolve("nodes/node-00" + index);
      Files.writeString(
          nodeDirectory.resolve("policy.yaml"), POLICY.formatted(index == 0 ? "no" : "yes"));
      NodeConfig config = NodeConfig.read(nodeDirectory.resolve(NodeConfig.FILE_NAME));
      configs[index] = config;
      resources.add(CirraneNode.start(config, clock));
      ClientContext context = resources.add(new ClientContext(genesis));
      // The client's clock is ahead of the nodes' by the fixture's age.
      context.setFreshness(
          Freshness.withMaxAge(
              Duration.between(clock.instant(), Instant.now()).abs().plus(TIMEOUT)));
      clients[index] = resources.add(new CirraneClient(context, List.of(getUrl(index))));
    }
  }

  URI getUrl(int nodeIndex) {
    return URI.create("http://" + configs[nodeIndex].api().listenAddress());
  }

  CirraneClient getClient(int nodeIndex) {
    return clients[nodeIndex];
  }

  /** Returns the result that the operator's route reports. */
  String castVote(int nodeIndex, String vote, String name) throws IOException {
    return getClient(nodeIndex)
        .callOperatorRoute(
            BallotRoutes.PATH,
            Map.of("vote", vote, "proposal_ids", List.of(getProposalId(name).toHex())),
            SecretFiles.read(configs[nodeIndex].api().operatorTokenFile()).strip(),
            TIMEOUT)
        .join()
        .at("/results/0/result")
        .asText();
  }

  SignedProposal createProposal(String type, String key, String value) throws IOException {
    MemberKey member = MemberKey.read(directory.resolve("members/member-002.key"));
    return SignedProposal.sign(
        genesis.ledgerId(),
        new Proposal(
            member.memberId(),
            member.toPrivateKey().getPublicKey(),
            type,
            key,
            value,
            clock.millis() + Duration.ofHours(1).toMillis(),
            Proposal.ANY_VERSION,
            1),
        member.toPrivateKey());
  }

  @Override
  public void close() {
    resources.close();
  }
}
