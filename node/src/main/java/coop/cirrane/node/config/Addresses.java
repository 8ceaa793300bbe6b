package coop.cirrane.node.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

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
    return resolve(address, 0);
  }

  /**
   * Like {@link #resolve}, but each failure moves to the next address of a host that has several.
   */
  public static InetSocketAddress resolve(String address, int failureCount) {
    HostAndPort parsed = HostAndPort.fromString(address);
    try {
      InetAddress[] addresses = InetAddress.getAllByName(parsed.getHost());
      return new InetSocketAddress(
          addresses[Math.floorMod(failureCount, addresses.length)], parsed.getPort());
    } catch (UnknownHostException e) {
      return InetSocketAddress.createUnresolved(parsed.getHost(), parsed.getPort());
    }
  }

  /** Returns the peer ID of the bootstrap peer at {@code address}. No node ID contains a colon. */
  public static String toBootstrapPeerId(String address) {
    return "bootstrap:" + address;
  }
}
