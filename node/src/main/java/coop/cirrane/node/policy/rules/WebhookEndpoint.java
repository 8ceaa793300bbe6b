package coop.cirrane.node.policy.rules;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.api.Urls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The member's own decision service.
 *
 * @param tokenFile holds a bearer token, and is read for each request so that it can be rotated
 * @param caFile holds the PEM certificates to trust instead of the JDK's
 * @param readsCurrentValue whether requests hold the key's state, so that a yes needs its version
 */
public record WebhookEndpoint(
    URI url,
    int timeoutMs,
    Optional<Path> tokenFile,
    Optional<Path> caFile,
    int maxRequestsInFlight,
    boolean readsCurrentValue) {
  static final int DEFAULT_TIMEOUT_MS = 2_000;
  static final int DEFAULT_REQUESTS_IN_FLIGHT = 32;

  /** Enough for 3,000 proposals a second at 1 s each, and few for a server with one thread. */
  static final int FIRST_VERSION_REQUESTS_IN_FLIGHT = 4;

  public static final int MAX_TIMEOUT_MS = 60_000;
  private static final int MAX_REQUESTS_IN_FLIGHT = 256;

  public WebhookEndpoint {
    Urls.checkServerUrl("webhook.url", url);
    // Whoever can alter the response casts this node's ballots.
    Urls.checkConfidential("webhook.url", url);
    checkArgument(
        timeoutMs >= 1 && timeoutMs <= MAX_TIMEOUT_MS,
        "webhook.timeout_ms must be in 1..%s, got %s",
        MAX_TIMEOUT_MS,
        timeoutMs);
    checkArgument(
        maxRequestsInFlight >= 1 && maxRequestsInFlight <= MAX_REQUESTS_IN_FLIGHT,
        "webhook.max_requests_in_flight must be in 1..%s, got %s",
        MAX_REQUESTS_IN_FLIGHT,
        maxRequestsInFlight);
  }

  public Optional<String> readToken() throws IOException {
    if (tokenFile.isEmpty()) {
      return Optional.empty();
    }
    String token = Files.readString(tokenFile.get()).strip();
    // The HTTP library's own check would quote the token in its message.
    checkArgument(
        token.matches("\\p{Graph}+"), "webhook.token_file must hold one line of printable ASCII");
    return Optional.of(token);
  }
}
