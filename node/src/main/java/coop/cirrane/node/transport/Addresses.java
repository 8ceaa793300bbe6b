package coop.cirrane.node.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** Parses addresses of the form {@code host:port}. */
public final class Addresses {
  private Addresses() {}

  public static void check(String fieldName, String address) {
    HostAndPort parsed;
    try {
      parsed = HostAndPort.fromString(address);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          fieldName + " must be host:port, got \"" + address + "\"", e);
    }
    checkArgument(
        parsed.hasPort() && !parsed.getHost().isEmpty(),
        "%s must be host:port, got \"%s\"",
        fieldName,
        address);
  }

  /** Looks up the host, which can block. An unknown host gives an unresolved address. */
  public static InetSocketAddress resolve(String address) {
    HostAndPort parsed = HostAndPort.fromString(address);
    return new InetSocketAddress(parsed.getHost(), parsed.getPort());
  }
}
