package coop.cirrane.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Utilities for tests with real sockets and threads. */
public final class TestSupport {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private TestSupport() {}

  public static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < deadlineNs, "timeout while waiting until " + description);
      com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }
  }

  /**
   * A fixture's genesis fixes its ports, so builds on one machine take turns. Blocks until it is
   * this process's turn, which lasts until {@code resources} is closed.
   */
  public static void lockFixturePorts(Resources resources, String lockName) throws IOException {
    FileChannel lockFile =
        FileChannel.open(
            Path.of(System.getProperty("java.io.tmpdir"), "cirrane-" + lockName + "-ports.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    var _ = resources.add(lockFile).lock();
  }

  /**
   * Returns a loopback address that refuses connections until a test listens on it. The port stays
   * bound until {@code resources} is closed, so the system gives it to no other process.
   */
  public static String reserveAddress(Resources resources) throws IOException {
    Socket socket = resources.add(new Socket());
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress("127.0.0.1", 0));
    return "127.0.0.1:" + socket.getLocalPort();
  }
}
