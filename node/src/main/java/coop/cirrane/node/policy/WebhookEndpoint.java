package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The member's own decision service.
 *
 * @param tokenFile holds a bearer token, and is read for each request so that it can be rotated
 */
record WebhookEndpoint(URI url, int timeoutMs, Optional<Path> tokenFile) {
  static final int DEFAULT_TIMEOUT_MS = 2_000;
  private static final int MAX_TIMEOUT_MS = 60_000;

  WebhookEndpoint {
    String host = url.getHost();
    checkArgument(
        host != null && url.getUserInfo() == null,
        "webhook.url must have a host and no user information");
    // Whoever can alter the response casts this node's ballots.
    checkArgument(
        "https".equals(url.getScheme()) || ("http".equals(url.getScheme()) && isLoopback(host)),
        "webhook.url must use https, or http to a loopback address, got %s://%s",
        url.getScheme(),
        host);
    checkArgument(
        timeoutMs >= 1 && timeoutMs <= MAX_TIMEOUT_MS,
        "webhook.timeout_ms must be in 1..%s, got %s",
        MAX_TIMEOUT_MS,
        timeoutMs);
  }

  private static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (InetAddresses.isUriInetAddress(host)
            && InetAddresses.forUriString(host).isLoopbackAddress());
  }
}
