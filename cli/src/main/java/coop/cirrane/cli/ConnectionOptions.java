package coop.cirrane.cli;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.api.Urls;
import coop.cirrane.core.epoch.Genesis;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** A mixin with the options of the commands that contact a node. */
public final class ConnectionOptions {
  @Option(
      names = "--node",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The API URL of a node. Further URLs are used for failover.")
  private List<URI> nodeUrls;

  @Mixin private GenesisOption genesisOption;

  @Option(
      names = "--timeout",
      defaultValue = "30s",
      paramLabel = "DURATION",
      description = "The time limit of the command (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "PEM certificates that an https node is checked against (default: the JDK's).")
  private @Nullable Path caFile;

  public Optional<Path> findCaFile() {
    return Optional.ofNullable(caFile);
  }

  /** Parses the value of every {@link URI} option. */
  static URI parseNodeUrl(String text) throws URISyntaxException {
    if (!text.matches("https?://.+")) {
      throw new TypeConversionException(
          "expected a URL such as http://127.0.0.1:7401, got '" + text + "'");
    }
    URI url = new URI(text);
    try {
      Urls.checkServerUrl(text, url);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
    return url;
  }

  public List<URI> getNodeUrls() {
    return nodeUrls;
  }

  public Genesis readGenesis() throws IOException {
    return genesisOption.readGenesis();
  }

  public Duration getTimeout() {
    checkArgument(timeout.isPositive(), "--timeout must be > 0");
    return timeout;
  }
}
