package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import java.net.URI;

/** The rules for the URLs of nodes and webhooks. */
public final class Urls {
  private Urls() {}

  /** Throws {@link IllegalArgumentException} unless an HTTP client can connect to {@code url}. */
  public static void checkServerUrl(String name, URI url) {
    checkArgument(
        !String.valueOf(url.getRawAuthority()).contains("@"),
        "%s must have a host and no user information",
        name);
    checkArgument(
        url.getHost() != null || !String.valueOf(url.getRawAuthority()).contains("_"),
        "%s has an underscore in its host name, which RFC 1123 does not allow; use an alias without one, or an IP address",
        name);
    checkArgument(
        url.getHost() != null
            && ("http".equals(url.getScheme()) || "https".equals(url.getScheme())),
        "%s must have the scheme http or https and a host, such as http://127.0.0.1:7401",
        name);
    checkArgument(
        url.getPort() <= 65_535, "the port of %s must be <= 65535, got %s", name, url.getPort());
  }

  /** Throws {@link IllegalArgumentException} if the network could read or alter a request. */
  public static void checkConfidential(String name, URI url) {
    checkArgument(
        "https".equals(url.getScheme())
            || ("http".equals(url.getScheme())
                && url.getHost() != null
                && isLoopback(url.getHost())),
        "%s must use https, or http to a loopback address, got %s://%s",
        name,
        url.getScheme(),
        url.getHost());
  }

  private static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (InetAddresses.isUriInetAddress(host)
            && InetAddresses.forUriString(host).isLoopbackAddress());
  }
}
