package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of node.json; docs/operators/operations.md describes each field. {@link #write} takes
 * a relative path as relative to the file's directory, and {@link #read} returns absolute paths.
 *
 * @param signer if set, {@code signingKeyFile} and the local journal are not used
 * @param bootstrapPeers addresses to fetch the chain from when the known nodes are not reachable
 * @param guestTlsKeyHashes keys outside the snapshot that may fetch the chain from this node
 * @param retentionDays how long blocks are kept; null to keep all
 * @param trustedHeadFile a head before whose epoch the node does not run; null to trust the genesis
 * @param archive null to keep all segments on the local disk
 */
public record NodeConfig(
    String nodeId,
    Path genesisFile,
    Path dataDirectory,
    String peerListenAddress,
    Path tlsKeyFile,
    Path signingKeyFile,
    @Nullable RemoteSignerConfig signer,
    List<String> bootstrapPeers,
    List<Digest> guestTlsKeyHashes,
    ApiConfig api,
    PolicyConfig policy,
    // Releases up to 0.2.0 had this setting.
    @JsonIgnoreProperties("vote_routing") ReplicaConfig replica,
    @Nullable Integer retentionDays,
    @Nullable Path trustedHeadFile,
    @Nullable ArchiveConfig archive) {
  public static final String FILE_NAME = "node.json";
  public static final String TLS_KEY_FILE_NAME = "tls.key";
  public static final String SIGNING_KEY_FILE_NAME = "signing.key";

  private static final ImmutableMap<String, Object> DEFAULTS =
      ImmutableMap.of(
          "tls_key_file",
          TLS_KEY_FILE_NAME,
          "signing_key_file",
          SIGNING_KEY_FILE_NAME,
          "bootstrap_peers",
          List.of(),
          "guest_tls_key_hashes",
          List.of(),
          "api",
          ApiConfig.createDefault(ApiConfig.DEFAULT_LISTEN_ADDRESS),
          "policy",
          PolicyConfig.NONE,
          "replica",
          ReplicaConfig.DEFAULT);

  public NodeConfig {
    ConfigFiles.checkPresent("node_id", nodeId);
    ConfigFiles.checkPresent("genesis_file", genesisFile);
    ConfigFiles.checkPresent("data_directory", dataDirectory);
    ConfigFiles.checkPresent("peer_listen_address", peerListenAddress);
    Limits.checkIdentifier("node_id", nodeId);
    Addresses.check("peer_listen_address", peerListenAddress);
    bootstrapPeers.forEach(address -> Addresses.check("bootstrap_peers", address));
    checkArgument(
        replica.bootstrapPeerIds().isEmpty(),
        "replica.bootstrap_peer_ids is derived; set bootstrap_peers instead");
    checkArgument(
        retentionDays == null || retentionDays >= 1,
        "retention_days must be >= 1 or absent, got %s",
        retentionDays);
    checkArgument(
        retentionDays == null || archive == null, "retention_days and archive exclude each other");
    bootstrapPeers = List.copyOf(bootstrapPeers);
    guestTlsKeyHashes = List.copyOf(guestTlsKeyHashes);
  }

  public static NodeConfig createDefault(
      String nodeId,
      Path genesisFile,
      Path dataDirectory,
      String peerListenAddress,
      String apiListenAddress) {
    return new NodeConfig(
        nodeId,
        genesisFile,
        dataDirectory,
        peerListenAddress,
        Path.of(TLS_KEY_FILE_NAME),
        Path.of(SIGNING_KEY_FILE_NAME),
        null,
        List.of(),
        List.of(),
        ApiConfig.createDefault(apiListenAddress),
        PolicyConfig.NONE,
        ReplicaConfig.DEFAULT,
        null,
        null,
        null);
  }

  public static NodeConfig read(Path file) throws IOException {
    return ConfigFiles.read(file, NodeConfig.class, DEFAULTS);
  }

  public void write(Path file) throws IOException {
    ConfigFiles.write(file, this, DEFAULTS);
  }

  /** Returns {@link #replica} with the peer IDs of {@link #bootstrapPeers}. */
  public ReplicaConfig toReplicaConfig() {
    ObjectNode fields = Json.MAPPER.valueToTree(replica);
    bootstrapPeers.forEach(
        address ->
            fields
                .withArrayProperty("bootstrap_peer_ids")
                .add(Addresses.toBootstrapPeerId(address)));
    return Json.MAPPER.convertValue(fields, ReplicaConfig.class);
  }

  public NodeConfig withDataDirectory(Path newDirectory) {
    return new NodeConfig(
        nodeId,
        genesisFile,
        newDirectory,
        peerListenAddress,
        tlsKeyFile,
        signingKeyFile,
        signer,
        bootstrapPeers,
        guestTlsKeyHashes,
        api,
        policy,
        replica,
        retentionDays,
        trustedHeadFile,
        archive);
  }

  public NodeConfig withSigner(RemoteSignerConfig newSigner) {
    return new NodeConfig(
        nodeId,
        genesisFile,
        dataDirectory,
        peerListenAddress,
        tlsKeyFile,
        signingKeyFile,
        newSigner,
        bootstrapPeers,
        guestTlsKeyHashes,
        api,
        policy,
        replica,
        retentionDays,
        trustedHeadFile,
        archive);
  }

  public NodeConfig withBootstrapPeers(List<String> addresses) {
    return new NodeConfig(
        nodeId,
        genesisFile,
        dataDirectory,
        peerListenAddress,
        tlsKeyFile,
        signingKeyFile,
        signer,
        addresses,
        guestTlsKeyHashes,
        api,
        policy,
        replica,
        retentionDays,
        trustedHeadFile,
        archive);
  }

  public NodeConfig withPolicy(PolicyConfig newPolicy) {
    return new NodeConfig(
        nodeId,
        genesisFile,
        dataDirectory,
        peerListenAddress,
        tlsKeyFile,
        signingKeyFile,
        signer,
        bootstrapPeers,
        guestTlsKeyHashes,
        api,
        newPolicy,
        replica,
        retentionDays,
        trustedHeadFile,
        archive);
  }
}
