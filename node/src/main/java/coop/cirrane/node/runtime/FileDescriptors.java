package coop.cirrane.node.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Shares the process's file descriptors, so that strangers' connections leave enough for storage
 * and peers.
 */
public final class FileDescriptors {
  /** The index's 256 table files, the logs, the JVM's own files and the webhook's connections. */
  private static final int RESERVED_COUNT = 640;

  /**
   * A faulty node can hold a current and a draining connection, both as a peer and as a bootstrap
   * guest, one that awaits the duplicate check, and this node's unanswered dial.
   */
  private static final long MAX_CONNECTIONS_PER_NODE = 6;

  private static final int MIN_SHARE = 64;
  private static final long LIMIT =
      ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
          .getMaxFileDescriptorCount();

  private FileDescriptors() {}

  /**
   * Returns how many connections the API may hold, and how many the peer port before their
   * handshake.
   */
  public static int getListenerShare(int nodeCount) {
    return computeListenerShare(LIMIT, nodeCount);
  }

  public static void checkLimit(int nodeCount) {
    long minLimit = RESERVED_COUNT + MAX_CONNECTIONS_PER_NODE * nodeCount + 2 * MIN_SHARE;
    checkArgument(
        LIMIT >= minLimit,
        "the limit of open files is %s, and a ledger of %s nodes needs at least %s; raise it with `ulimit -n` or LimitNOFILE",
        LIMIT,
        nodeCount,
        minLimit);
  }

  static int computeListenerShare(long limit, int nodeCount) {
    return Math.clamp(
        (limit - RESERVED_COUNT - MAX_CONNECTIONS_PER_NODE * nodeCount) / 2,
        MIN_SHARE,
        Integer.MAX_VALUE);
  }
}
