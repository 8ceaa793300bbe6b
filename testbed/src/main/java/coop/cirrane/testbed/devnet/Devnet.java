package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.PolicyConfig;
import coop.cirrane.testbed.votes.DevnetPolicy;
import coop.cirrane.testbed.votes.VotePattern;
import coop.cirrane.testbed.votes.WebhookCertificate;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** The directory of a network: its genesis, node list, keys and configuration files. */
public final class Devnet {
  static final int FORMAT_VERSION = 1;

  private final Path directory;

  /** The contents of {@code devnet.json}, which is written last when a network is created. */
  public record Manifest(
      int formatVersion, boolean isLoopback, List<String> javaOptions, List<Host> hosts) {
    public List<Host> listHosts(Host.Role role) {
      return hosts.stream().filter(host -> host.role() == role).toList();
    }

    public Manifest {
      hosts = Objects.requireNonNullElse(hosts, List.of());
      checkArgument(
          formatVersion == FORMAT_VERSION,
          "format_version must be %s, got %s",
          FORMAT_VERSION,
          formatVersion);
    }
  }

  Devnet(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  public static Devnet open(Path directory) {
    Devnet devnet = new Devnet(directory);
    checkArgument(
        devnet.exists(),
        "%s holds no network; create one with devnet up --nodes N or --weights CSV",
        directory);
    return devnet;
  }

  boolean exists() {
    return Files.exists(getManifestFile());
  }

  public Path getDirectory() {
    return directory;
  }

  Path getManifestFile() {
    return directory.resolve("devnet.json");
  }

  public Path getGenesisFile() {
    return directory.resolve("genesis.json");
  }

  Path getNodeListFile() {
    return directory.resolve("nodes.json");
  }

  public Path getMemberKeyFile(String memberId) {
    return directory.resolve("members").resolve(memberId + ".key");
  }

  Path getConfigDirectory(String nodeId) {
    return directory.resolve("nodes").resolve(nodeId);
  }

  Path getConfigFile(String nodeId) {
    return getConfigDirectory(nodeId).resolve("node.json");
  }

  WebhookCertificate getWebhookCertificate() {
    return new WebhookCertificate(
        directory.resolve("webhook.crt"), directory.resolve("webhook.key"));
  }

  /** Returns whether the node follows the vote patterns, and not another policy file. */
  public boolean hasVotePatterns(String nodeId) throws IOException {
    return getConfigDirectory(nodeId)
        .resolve(DevnetPolicy.FILE_NAME)
        .equals(NodeConfig.read(getConfigFile(nodeId)).policy().file());
  }

  /** Writes the vote patterns of a node that joins the network. No webhook answers it. */
  public PolicyConfig writePolicy(String nodeId, String memberId) throws IOException {
    List<DevnetNode> nodes = readNodes();
    return writePolicy(nodeId, memberId, WebhookPlan.read(this).getUrl(nodes.getFirst().nodeId()));
  }

  PolicyConfig writePolicy(DevnetNode node, WebhookPlan webhooks) throws IOException {
    return writePolicy(node.nodeId(), node.memberId(), webhooks.getUrl(node.nodeId()));
  }

  private PolicyConfig writePolicy(String nodeId, String memberId, URI webhookUrl)
      throws IOException {
    return DevnetPolicy.write(
        getConfigDirectory(nodeId),
        VotePattern.Voter.create(nodeId, memberId),
        webhookUrl,
        getWebhookCertificate().certificateFile());
  }

  public Manifest readManifest() throws IOException {
    return Json.readFile(getManifestFile(), Manifest.class);
  }

  public Genesis readGenesis() throws IOException {
    return Json.readFile(getGenesisFile(), Genesis.class);
  }

  public List<DevnetNode> readNodes() throws IOException {
    return List.of(Json.readFile(getNodeListFile(), DevnetNode[].class));
  }
}
