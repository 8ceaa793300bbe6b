package coop.cirrane.cli;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.client.Freshness;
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

  @Mixin private MaxAgeOption maxAgeOption;

  public Freshness getFreshness(boolean allowsStale) {
    return maxAgeOption.getFreshness(allowsStale);
  }

  public Optional<Path> findCaFile() {
    return Optional.ofNullable(caFile);
  }

  /** Parses the value of every {@link URI} option. No error repeats it: it can hold a password. */
  static URI parseNodeUrl(String text) {
    // A password can hold any delimiter of a URL, so the parsed authority can lack the '@'.
    if (text.contains("@")) {
      throw new TypeConversionException(
          "the URL has a user name or a password, which Cirrane does not send; remove the part up to '@'");
    }
    if (!text.matches("https?://.+")) {
      throw new TypeConversionException("expected a URL such as http://127.0.0.1:7401");
    }
    try {
      URI url = new URI(text);
      Urls.checkServerUrl("the URL", url);
      return url;
    } catch (URISyntaxException e) {
      throw new TypeConversionException(
          "the URL is invalid at index " + e.getIndex() + ": " + e.getReason());
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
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
