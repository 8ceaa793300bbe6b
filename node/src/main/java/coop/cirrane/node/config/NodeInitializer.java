package coop.cirrane.node.config;

import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.node.disk.DataDirectory;
import coop.cirrane.node.disk.SharedSigningJournal;
import java.io.IOException;
import java.nio.file.Path;

/** Creates the keys and the first journal of a node. */
public final class NodeInitializer {
  /** The public fields of a node that its operator chooses. */
  public record Request(String nodeId, String memberId, int weight, String region, String address) {
    /** Throws {@link IllegalArgumentException} if a field is invalid. */
    public NodeInfo toNodeInfo(SigningKeys keys, TlsKey tlsKey) {
      return new NodeInfo(
          nodeId,
          memberId,
          weight,
          region,
          address,
          keys.toBlsKey().getPublicKey(),
          keys.toBlsKey().provePossession(),
          keys.toEd25519Key().getPublicKey(),
          tlsKey.computeKeyHash());
    }
  }

  private NodeInitializer() {}

  /** Calls {@link #createKeys} and {@link #createJournal}. */
  public static NodeInfo initialize(Path configDirectory, Path dataDirectory, Request request)
      throws IOException {
    NodeInfo node = createKeys(configDirectory, request);
    createJournal(dataDirectory);
    return node;
  }

  /**
   * Writes the key files and the operator token under their default names. It overwrites nothing.
   */
  public static NodeInfo createKeys(Path configDirectory, Request request) throws IOException {
    SigningKeys keys = SigningKeys.generate();
    TlsKey tlsKey = TlsKey.generate();
    NodeInfo node = request.toNodeInfo(keys, tlsKey);
    keys.write(configDirectory.resolve(NodeConfig.SIGNING_KEY_FILE_NAME));
    writeNodeSecrets(configDirectory, tlsKey);
    return node;
  }

  /**
   * Writes the secrets that a node needs also with a separate signer: TLS key and operator token.
   */
  public static void writeNodeSecrets(Path configDirectory, TlsKey tlsKey) throws IOException {
    tlsKey.write(configDirectory.resolve(NodeConfig.TLS_KEY_FILE_NAME));
    SecretFiles.write(
        configDirectory.resolve(
            ApiConfig.createDefault(ApiConfig.DEFAULT_LISTEN_ADDRESS).operatorTokenFile()),
        SecretFiles.generateSecret() + "\n");
  }

  /** Writes an empty journal. This is safe only for keys that have never signed. */
  public static void createJournal(Path dataDirectory) throws IOException {
    try (DataDirectory directory = DataDirectory.lock(dataDirectory)) {
      SharedSigningJournal.create(directory.getJournalFile());
    }
  }
}
