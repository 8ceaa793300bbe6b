package coop.cirrane.node.config;

import coop.cirrane.core.codec.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of signer.json. Paths follow the rules of {@link NodeConfig}.
 *
 * @param nodeTlsKeyHash the TLS key of the only node that may connect
 * @param ledgerId the only ledger to sign for; required for a used journal that names no ledger
 */
public record SignerConfig(
    String listenAddress,
    Digest nodeTlsKeyHash,
    Path dataDirectory,
    Path tlsKeyFile,
    Path signingKeyFile,
    @Nullable Digest ledgerId) {
  public static final String FILE_NAME = "signer.json";

  public SignerConfig {
    ConfigFiles.checkPresent("listen_address", listenAddress);
    ConfigFiles.checkPresent("node_tls_key_hash", nodeTlsKeyHash);
    ConfigFiles.checkPresent("data_directory", dataDirectory);
    ConfigFiles.checkPresent("tls_key_file", tlsKeyFile);
    ConfigFiles.checkPresent("signing_key_file", signingKeyFile);
    Addresses.check("listen_address", listenAddress);
  }

  public SignerConfig withLedgerId(Digest newLedgerId) {
    return new SignerConfig(
        listenAddress, nodeTlsKeyHash, dataDirectory, tlsKeyFile, signingKeyFile, newLedgerId);
  }

  public static SignerConfig read(Path file) throws IOException {
    return ConfigFiles.read(file, SignerConfig.class, Map.of());
  }

  public void write(Path file) throws IOException {
    ConfigFiles.write(file, this, Map.of());
  }
}
