package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.config.PolicyConfig;
import coop.cirrane.node.policy.rules.PolicyFile;
import coop.cirrane.testbed.votes.DevnetTypes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes the directory of a new network. Paths in its configuration files are relative, so the
 * directory can be copied.
 *
 * @param hosts null for a loopback devnet, whose nodes get their data directories at once
 * @param portByIndex the ports of a host: first each node's API port, then each node's peer port
 * @param policyFile null for the vote patterns
 */
record NetworkCreator(
    Devnet devnet,
    @Nullable HostTable hosts,
    IntUnaryOperator portByIndex,
    @Nullable Path policyFile,
    NodeOverrides overrides) {
  private static final int SHARED_CORE_BLOCK_INTERVAL_MS = 70;

  private record Placement(WeightTable.Row row, String host, int apiPort, int peerPort) {}

  /** Creates the network, or leaves the directory empty if that fails. */
  void createNetwork(WeightTable weights) throws IOException {
    Path directory = devnet.getDirectory();
    Files.createDirectories(directory);
    checkArgument(
        MoreFiles.listFiles(directory).isEmpty(),
        "%s must be empty to hold a new network",
        directory);
    try {
      writeFiles(placeNodes(weights));
    } catch (IOException | RuntimeException e) {
      MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      throw e;
    }
  }

  private List<Placement> placeNodes(WeightTable weights) {
    List<Placement> placements = new ArrayList<>();
    (hosts == null ? HostTable.createLoopback() : hosts)
        .assignNodes(weights)
        .forEach(
            (host, rows) -> {
              for (int index = 0; index < rows.size(); index++) {
                placements.add(
                    new Placement(
                        rows.get(index),
                        host,
                        portByIndex.applyAsInt(index),
                        portByIndex.applyAsInt(rows.size() + index)));
              }
            });
    placements.sort(Comparator.comparing(placement -> placement.row().nodeId()));
    return placements;
  }

  private boolean hasSharedCores(int nodeCount) {
    return hosts == null && nodeCount > Runtime.getRuntime().availableProcessors();
  }

  /** Many nodes on one machine take memory only as their load needs it. */
  private List<String> listJavaOptions(int nodeCount) {
    List<String> options = new ArrayList<>(overrides.getJavaOptions());
    if (hasSharedCores(nodeCount)) {
      options.addFirst("-XX:-AlwaysPreTouch");
    }
    return options;
  }

  private void writeFiles(List<Placement> placements) throws IOException {
    if (policyFile != null) {
      PolicyFile.load(policyFile);
    }
    List<MemberInfo> members = new ArrayList<>();
    for (String memberId :
        placements.stream().map(placement -> placement.row().memberId()).distinct().toList()) {
      MemberKey key = MemberKey.generate(memberId);
      key.write(devnet.getMemberKeyFile(memberId));
      members.add(key.toMemberInfo());
    }
    List<NodeInfo> nodeInfos = new ArrayList<>();
    List<DevnetNode> nodes = new ArrayList<>();
    for (Placement placement : placements) {
      WeightTable.Row row = placement.row();
      nodeInfos.add(
          NodeInitializer.createKeys(
              devnet.getConfigDirectory(row.nodeId()),
              new NodeInitializer.Request(
                  row.nodeId(),
                  row.memberId(),
                  row.weight(),
                  row.region(),
                  placement.host() + ":" + placement.peerPort())));
      Path dataDirectory = new StateDirectory(devnet.getDirectory()).getDataDirectory(row.nodeId());

      if (hosts == null) {
        NodeInitializer.createJournal(dataDirectory);
      }
      nodes.add(
          new DevnetNode(
              row.nodeId(),
              row.memberId(),
              row.weight(),
              row.region(),
              placement.host(),
              URI.create("http://" + placement.host() + ":" + placement.apiPort()),
              hosts == null ? dataDirectory.toString() : null));
    }
    var manifest =
        new Devnet.Manifest(
            Devnet.FORMAT_VERSION,
            hosts == null,
            listJavaOptions(placements.size()),
            hosts == null ? List.of() : hosts.hosts());
    List<Host> webhookHosts = manifest.listHosts(Host.Role.WEBHOOK);
    if (!webhookHosts.isEmpty()) {
      devnet.getWebhookCertificate().generate(Lists.transform(webhookHosts, Host::name));
    }
    var webhooks = new WebhookPlan(devnet, nodes, manifest);
    for (int index = 0; index < nodes.size(); index++) {
      PolicyConfig policy =
          policyFile == null
              ? devnet.writePolicy(nodes.get(index), webhooks)
              : new PolicyConfig(policyFile.toAbsolutePath());
      writeConfig(placements.get(index), policy, nodes.size());
    }
    Json.writeFile(
        devnet.getGenesisFile(),
        new Genesis("devnet", 0, DevnetTypes.ALL, new Snapshot(0, members, nodeInfos)));
    Json.writeFile(devnet.getNodeListFile(), nodes);
    Json.writeFile(devnet.getManifestFile(), manifest);
  }

  private void writeConfig(Placement placement, PolicyConfig policy, int nodeCount)
      throws IOException {
    String nodeId = placement.row().nodeId();
    String listenHost = hosts == null ? Host.LOOPBACK : "0.0.0.0";
    Path file = devnet.getConfigFile(nodeId);
    NodeConfig.createDefault(
            nodeId,
            devnet.getGenesisFile(),
            new StateDirectory(devnet.getDirectory()).getDataDirectory(nodeId),
            listenHost + ":" + placement.peerPort(),
            listenHost + ":" + placement.apiPort())
        .withPolicy(policy)
        .write(file);
    // Reading resolves the default paths against the file's directory.
    ObjectNode fields = Json.MAPPER.valueToTree(NodeConfig.read(file));
    if (hosts != null) {
      fields.withObjectProperty("api").withArrayProperty("allowed_hosts").add(placement.host());
    } else if (hasSharedCores(nodeCount)) {
      // Every block costs every node several pairings. On shared cores, pipelined blocks only
      // queue, while a leader that awaits each notarization slows down under load
      // (journal/cpu-cost.md).
      fields
          .withObjectProperty("replica")
          .put("pipeline_depth", 1)
          .put("block_interval_ms", SHARED_CORE_BLOCK_INTERVAL_MS);
    }
    overrides.applyTo(Json.MAPPER.treeToValue(fields, NodeConfig.class)).write(file);
  }
}
