package coop.cirrane.node.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares the process's file descriptors, so that strangers' connections leave enough for storage
 * and peers.
 */
public final class FileDescriptors {
  private static final Logger LOG = LoggerFactory.getLogger(FileDescriptors.class);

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
   *
   * @param peerKeyCount the keys of nodes, former nodes and guests that the peer port admits at
   *     present
   */
  public static int getListenerShare(int peerKeyCount) {
    return computeListenerShare(LIMIT, peerKeyCount);
  }

  /**
   * A running node continues under a limit that its ledger has outgrown, since only faulty peers
   * use the whole reserve.
   */
  public static void warnIfLimitIsLow(int peerKeyCount) {
    if (LIMIT < computeMinLimit(peerKeyCount)) {
      LOG.warn(
          "the limit of open files is {}, and {} keys of nodes, former nodes and guests can need {}; raise it with `ulimit -n` or LimitNOFILE",
          LIMIT,
          peerKeyCount,
          computeMinLimit(peerKeyCount));
    }
  }

  private static long computeMinLimit(int peerKeyCount) {
    return RESERVED_COUNT + MAX_CONNECTIONS_PER_NODE * peerKeyCount + 2 * MIN_SHARE;
  }

  public static void checkLimit(int nodeCount) {
    long minLimit = computeMinLimit(nodeCount);
    checkArgument(
        LIMIT >= minLimit,
        "the limit of open files is %s, and a ledger of %s nodes needs at least %s; raise it with `ulimit -n` or LimitNOFILE",
        LIMIT,
        nodeCount,
        minLimit);
  }

  static int computeListenerShare(long limit, int peerKeyCount) {
    return Math.clamp(
        (limit - RESERVED_COUNT - MAX_CONNECTIONS_PER_NODE * peerKeyCount) / 2,
        MIN_SHARE,
        Integer.MAX_VALUE);
  }
}
