package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP listener of a node.
 *
 * @param tlsCertificateFile a PEM certificate chain; without it the API is plain HTTP
 * @param tlsKeyFile its PEM PKCS#8 private key
 * @param allowedHosts the names that the Host header may hold besides addresses and localhost
 */
public record ApiConfig(
    String listenAddress,
    @Nullable Path tlsCertificateFile,
    @Nullable Path tlsKeyFile,
    List<String> allowedHosts,
    Path operatorTokenFile) {
  public static final String DEFAULT_LISTEN_ADDRESS = "127.0.0.1:7401";

  public ApiConfig {
    Addresses.check("listen_address", listenAddress);
    checkArgument(
        (tlsCertificateFile == null) == (tlsKeyFile == null),
        "tls_certificate_file and tls_key_file must be set together");
    allowedHosts = List.copyOf(allowedHosts);
  }

  public static ApiConfig createDefault(String listenAddress) {
    return new ApiConfig(listenAddress, null, null, List.of(), Path.of("operator.token"));
  }
}
