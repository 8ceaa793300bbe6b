package coop.cirrane.node.transport;

import coop.cirrane.core.codec.Digest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One remote node and its connection. The replica thread owns it. */
final class Peer {
  private static final long DRAIN_TIME_MS = 2_000;

  final String id;

  /** The pinned key, or null for a bootstrap peer, whose data only certificates authenticate. */
  final @Nullable Digest keyHash;

  final OutboundQueue outboundQueue;
  final InboundScheduler.Account inboundAccount = new InboundScheduler.Account(this);

  /** The address to dial, or null for a guest, which dials this node. */
  @Nullable String address;

  int weight;

  /** Whether the peer comes after this node in the order by weight, and then by ID. */
  boolean isLighter;

  @Nullable Connection connection;

  /** Whoever answers at this node's address with another key, while the node is not connected. */
  @Nullable Peer unverifiedSource;

  /** If this peer is an {@link #unverifiedSource}, the node at whose address it answers. */
  @Nullable Peer expectedNode;

  /** A connection that lost to another one, and still delivers the frames that were in flight. */
  private @Nullable Connection drainingConnection;

  boolean isRemoved;
  boolean isFlushPending;
  boolean isDialing;
  int failedDialCount;
  long dialStartTimeNs;
  long nextDialTimeNs = System.nanoTime();

  Peer(String id, @Nullable Digest keyHash, OutboundQueue.Totals totals) {
    this.id = id;
    this.keyHash = keyHash;
    outboundQueue = new OutboundQueue(totals);
  }

  boolean isGuest() {
    return address == null;
  }

  /**
   * Keeps either the current connection or {@code candidate}. Both ends choose the same one: after
   * a restart or a redial the newer, and after simultaneous dials the one of the lower incarnation.
   */
  void attach(Connection candidate) {
    Connection current = connection;
    if (current != null && current.outranks(candidate)) {
      drain(candidate);
      // The peer may have dialed because it had lost the current connection, which must now answer.
      // The candidate's handshake took at least one round trip.
      LivenessMonitor.requirePong(current, candidate.getAge());
      sendMessage(ControlMessage.Kind.PING, current.getRemoteIncarnation());
    } else {
      connection = candidate;
      outboundQueue.releasePartialFrame();
      if (current != null) {
        drain(current);
      }
    }
    outboundQueue.dropStaleFrames(System.nanoTime());
    flush();
  }

  private void drain(Connection loser) {
    if (drainingConnection != null) {
      drainingConnection.close();
    }
    drainingConnection = loser;
    loser.closeAfter(DRAIN_TIME_MS);
  }

  /** Forgets a closed connection, and returns whether it was the current one. */
  boolean detach(Connection closed) {
    if (closed.equals(drainingConnection)) {
      drainingConnection = null;
    }
    if (!closed.equals(connection)) {
      return false;
    }
    connection = null;
    outboundQueue.releasePartialFrame();
    return true;
  }

  void sendMessage(ControlMessage.Kind kind, long incarnation) {
    outboundQueue.add(new ControlMessage(kind, incarnation).toFrame());
    flush();
  }

  void flush() {
    if (connection != null) {
      connection.writeFrom(outboundQueue);
    }
  }

  /** Closes the connections and releases the queued frames. */
  void disconnect() {
    if (drainingConnection != null) {
      drainingConnection.close();
    }
    if (connection != null) {
      connection.close();
    }
    outboundQueue.clear();
    outboundQueue.releasePartialFrame();
  }

  void updateReadInterest() {
    for (Connection open : Arrays.asList(connection, drainingConnection)) {
      if (open != null) {
        open.setReading(!inboundAccount.isFull());
      }
    }
  }
}
