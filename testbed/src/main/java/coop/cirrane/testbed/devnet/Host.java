package coop.cirrane.testbed.devnet;

import org.jspecify.annotations.Nullable;

/** A machine of a layout. Without a region it serves nodes of any region. */
public record Host(String name, @Nullable String region, Role role) {
  /** The host name of all nodes of a loopback network. */
  public static final String LOOPBACK = "127.0.0.1";

  /** What a machine runs. */
  public enum Role {
    NODE,
    GENERATOR,
    WEBHOOK
  }

  boolean servesRegion(String nodeRegion) {
    return region == null || region.equals(nodeRegion);
  }
}
