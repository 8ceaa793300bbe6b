package coop.cirrane.cli.ceremony;

import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.config.PolicyConfig;
import coop.cirrane.node.config.RemoteSignerConfig;
import coop.cirrane.node.config.SignerConfig;
import coop.cirrane.node.config.SigningKeys;
import coop.cirrane.node.config.TlsKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Step 2: create a node's keys, journal, configuration and public descriptor.")
final class NodeKeysCommand implements Callable<Integer> {
  private static final Path DATA_DIRECTORY = Path.of("data");

  @Mixin private Output output;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The node's directory; it must hold no keys yet.")
  private Path directory;

  @Option(names = "--node-id", required = true, paramLabel = "ID", description = "The node's ID.")
  private String nodeId;

  @Option(
      names = "--member-id",
      required = true,
      paramLabel = "ID",
      description = "The member that runs it.")
  private String memberId;

  @Option(
      names = "--weight",
      required = true,
      paramLabel = "WEIGHT",
      description = "From 1 to 10000.")
  private int weight;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "Shared by nodes that are near each other (default: ${DEFAULT-VALUE}).")
  private String region = WeightTable.DEFAULT_REGION;

  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The address that peers dial.")
  private String address;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address to bind for peers (default: --address).")
  private @Nullable String listenAddress;

  @Option(
      names = "--api",
      paramLabel = "HOST:PORT",
      description = "The address of the HTTP API (default: ${DEFAULT-VALUE}).")
  private String apiAddress = ApiConfig.DEFAULT_LISTEN_ADDRESS;

  @Option(
      names = "--genesis",
      paramLabel = "FILE",
      description = "Where the genesis file will be (default: DIRECTORY/genesis.json).")
  private @Nullable Path genesisFile;

  @Option(
      names = "--data-dir",
      paramLabel = "DIRECTORY",
      description = "The data directory (default: DIRECTORY/data).")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--policy",
      paramLabel = "FILE",
      description = "The rule file (default: none, so only manual ballots).")
  private @Nullable Path policyFile;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT",
      description = "A peer from which to fetch the chain; repeatable.")
  private List<String> bootstrapPeers = new ArrayList<>();

  @Option(
      names = "--signer",
      paramLabel = "HOST:PORT",
      description =
          "Put the signing keys and journal in DIRECTORY/signer, for a signer at this address.")
  private @Nullable String signerAddress;

  @Override
  public Integer call() throws IOException {
    SigningKeys keys = SigningKeys.generate();
    TlsKey tlsKey = TlsKey.generate();
    NodeInfo node =
        new NodeInitializer.Request(nodeId, memberId, weight, region, address)
            .toNodeInfo(keys, tlsKey);
    NodeConfig config = createConfig();
    var result =
        Output.createObject().put("node_id", nodeId).put("tls_key_hash", node.tlsKeyHash().toHex());
    if (signerAddress == null) {
      keys.write(directory.resolve(config.signingKeyFile()));
      NodeInitializer.createJournal(directory.resolve(config.dataDirectory()));
    } else {
      Path signerConfigFile = directory.resolve("signer").resolve(SignerConfig.FILE_NAME);
      config =
          config.withSigner(createSigner(signerConfigFile, signerAddress, keys, node.tlsKeyHash()));
      result.put("signer_config_file", signerConfigFile.toString());
    }
    NodeInitializer.writeNodeSecrets(directory, tlsKey);
    Path configFile = directory.resolve(NodeConfig.FILE_NAME);
    config.write(configFile);
    Path descriptorFile = directory.resolve(NodeDescriptor.FILE_NAME);
    Json.writeFile(descriptorFile, NodeDescriptor.sign(node, keys.toEd25519Key()));
    output.printResult(
        result
            .put("config_file", configFile.toString())
            .put("descriptor_file", descriptorFile.toString()));
    return ExitCode.SUCCESS;
  }

  private NodeConfig createConfig() {
    return NodeConfig.createDefault(
            nodeId,
            genesisFile == null ? Path.of("genesis.json") : genesisFile.toAbsolutePath(),
            dataDirectory == null ? DATA_DIRECTORY : dataDirectory.toAbsolutePath(),
            Objects.requireNonNullElse(listenAddress, address),
            apiAddress)
        .withBootstrapPeers(bootstrapPeers)
        .withPolicy(new PolicyConfig(policyFile == null ? null : policyFile.toAbsolutePath()));
  }

  private static RemoteSignerConfig createSigner(
      Path configFile, String address, SigningKeys keys, Digest nodeTlsKeyHash) throws IOException {
    SignerConfig config =
        new SignerConfig(
            address,
            nodeTlsKeyHash,
            DATA_DIRECTORY,
            Path.of(NodeConfig.TLS_KEY_FILE_NAME),
            Path.of(NodeConfig.SIGNING_KEY_FILE_NAME),
            null);
    TlsKey tlsKey = TlsKey.generate();
    keys.write(configFile.resolveSibling(config.signingKeyFile()));
    tlsKey.write(configFile.resolveSibling(config.tlsKeyFile()));
    NodeInitializer.createJournal(configFile.resolveSibling(config.dataDirectory()));
    config.write(configFile);
    return new RemoteSignerConfig(address, tlsKey.computeKeyHash());
  }
}
