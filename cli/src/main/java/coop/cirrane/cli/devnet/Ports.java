package coop.cirrane.cli.devnet;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Finds loopback ports for a devnet, which uses two per node. */
public final class Ports {
  static final int PER_NODE_COUNT = 2;
  static final int MAX_PORT = 65_535;

  private static final int MIN_DEFAULT_PORT = 7_000;
  private static final int DEFAULT_PORT_LIMIT = 16_384;
  private static final int MAX_ATTEMPT_COUNT = 200;

  private Ports() {}

  /** Returns the start of a free range. It is random, so that concurrent devnets rarely collide. */
  public static int findBasePort(int nodeCount) throws IOException {
    int portCount = PER_NODE_COUNT * nodeCount;
    return new SplittableRandom()
        .ints(MAX_ATTEMPT_COUNT, MIN_DEFAULT_PORT, DEFAULT_PORT_LIMIT - portCount)
        .filter(basePort -> findUsedPort(basePort, nodeCount).isEmpty())
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "found no " + portCount + " consecutive free ports; pass --base-port"));
  }

  static void checkFree(int basePort, int nodeCount) {
    findUsedPort(basePort, nodeCount)
        .ifPresent(
            port -> {
              throw new IllegalArgumentException(
                  "port " + port + " is in use; choose another --base-port");
            });
  }

  private static OptionalInt findUsedPort(int basePort, int nodeCount) {
    return IntStream.range(basePort, basePort + PER_NODE_COUNT * nodeCount)
        .filter(Ports::isUsed)
        .findFirst();
  }

  private static boolean isUsed(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return false;
    } catch (IOException e) {
      return true;
    }
  }
}
