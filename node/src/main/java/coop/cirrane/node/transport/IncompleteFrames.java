package coop.cirrane.node.transport;

import java.util.LinkedHashSet;
import java.util.Set;

/** Bounds the memory that the incomplete inbound frames of all connections hold. */
final class IncompleteFrames {
  /** Connections with an incomplete frame beyond their reserve, oldest frame first. */
  private final Set<Connection> bufferingConnections = new LinkedHashSet<>();

  private long bufferedByteCount;

  /**
   * Accounts for an incomplete frame. If those beyond their reserves exceed the limit, the
   * connections with the oldest are closed.
   */
  void updateBufferedBytes(Connection connection, int frameByteCount) {
    int byteCount = Math.max(0, frameByteCount - PeerTransport.RESERVED_BYTES_PER_PEER);
    if (byteCount == connection.bufferedByteCount) {
      return;
    }
    bufferedByteCount += byteCount - connection.bufferedByteCount;
    connection.bufferedByteCount = byteCount;
    if (byteCount == 0) {
      bufferingConnections.remove(connection);
      return;
    }
    bufferingConnections.add(connection);
    while (bufferedByteCount > PeerTransport.MAX_BUFFERED_BYTES) {
      Connection oldest = bufferingConnections.iterator().next();
      updateBufferedBytes(oldest, 0);
      oldest.refuse(
          "incomplete frames exceed "
              + PeerTransport.MAX_BUFFERED_BYTES
              + " bytes, and this is the oldest");
    }
  }
}
