package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkArgument;

/** The consecutive ports from {@code --base-port}. */
record PortRange(int basePort) {
  private static final int MAX_PORT = 65_535;

  int getPort(int index) {
    checkArgument(
        basePort >= 1 && basePort <= MAX_PORT - index,
        "--base-port must be in 1..%s and leave two ports per node, got %s",
        MAX_PORT,
        basePort);
    return basePort + index;
  }
}
