package coop.cirrane.testbed.devnet;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Holds the loopback ports of a new network, two per node, from the moment that they are chosen.
 *
 * <p>Each port has a socket that is bound with SO_REUSEADDR and does not listen. Linux lets a node
 * listen on such a port, but neither assigns it to another socket nor lets {@link
 * #reserveFreeRange} take it.
 */
public final class PortReservation implements AutoCloseable {
  private static final int PORTS_PER_NODE = 2;
  private static final int MIN_DEFAULT_PORT = 7_000;
  private static final int DEFAULT_PORT_LIMIT = 16_384;
  private static final int MAX_ATTEMPT_COUNT = 200;

  /**
   * The ports of the default configuration and the tutorial, and those that the genesis files of
   * the released clusters' fixtures fix. Their users cannot choose others, so no range takes them.
   */
  private static final ImmutableRangeSet<Integer> FIXED_PORTS =
      ImmutableRangeSet.<Integer>builder()
          .add(Range.closed(7_400, 7_429))
          .add(Range.closed(12_770, 12_789))
          .add(Range.closed(15_731, 15_738))
          .build();

  private final Resources sockets = new Resources();
  private final List<Integer> ports = new ArrayList<>();

  /**
   * Binds {@code requestedPorts}, in which 0 stands for a port that the kernel assigns.
   *
   * @param isExclusive whether a port that is reserved or in TIME_WAIT counts as in use
   */
  private PortReservation(IntStream requestedPorts, boolean isExclusive) throws IOException {
    for (int port : requestedPorts.toArray()) {
      try {
        Socket socket = sockets.add(new Socket());
        socket.setReuseAddress(!isExclusive);
        socket.bind(new InetSocketAddress(Host.LOOPBACK, port));
        socket.setReuseAddress(true);
        ports.add(socket.getLocalPort());
      } catch (IOException e) {
        close();
        throw e instanceof BindException
            ? new BindException("cannot bind port " + port + ": " + e.getMessage())
            : e;
      }
    }
  }

  /**
   * Reserves ephemeral ports, which no program expects to own. The network must stop before the
   * reservation is closed.
   */
  static PortReservation reserveEphemeral(int nodeCount) throws IOException {
    return new PortReservation(IntStream.of(new int[PORTS_PER_NODE * nodeCount]), true);
  }

  /** Reserves consecutive ports below the ephemeral range, for a network that may be restarted. */
  public static PortReservation reserveFreeRange(int nodeCount) throws IOException {
    int portCount = PORTS_PER_NODE * nodeCount;
    SplittableRandom random = new SplittableRandom();
    for (int attemptCount = 1; ; attemptCount++) {
      int basePort = drawBasePort(random, portCount);
      try {
        return new PortReservation(IntStream.range(basePort, basePort + portCount), true);
      } catch (BindException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new IOException(
              "found no " + portCount + " consecutive free ports; pass --base-port", e);
        }
      }
    }
  }

  static int drawBasePort(SplittableRandom random, int portCount) throws IOException {
    return random
        .ints(MAX_ATTEMPT_COUNT, MIN_DEFAULT_PORT, DEFAULT_PORT_LIMIT - portCount)
        .filter(port -> !FIXED_PORTS.intersects(Range.closedOpen(port, port + portCount)))
        .findFirst()
        .orElseThrow(
            () -> new IOException("found no range of " + portCount + " ports; pass --base-port"));
  }

  static PortReservation reserveRange(PortRange range, int nodeCount) throws IOException {
    try {
      return new PortReservation(
          IntStream.range(0, PORTS_PER_NODE * nodeCount).map(range::getPort), false);
    } catch (BindException e) {
      throw new IllegalArgumentException(e.getMessage() + "; choose another --base-port", e);
    }
  }

  public int getPort(int index) {
    return ports.get(index);
  }

  @Override
  public void close() {
    sockets.close();
  }
}
