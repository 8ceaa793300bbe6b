package coop.cirrane.node.transport;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.node.runtime.ReplicaThread;
import java.time.Duration;

/**
 * Closes connections that deliver nothing, not even a pong. The kernel cannot detect those behind a
 * TCP proxy, which acknowledges the data itself. Silence is counted in rounds, so that a pause of
 * this node is not taken for one of its peers.
 */
final class LivenessMonitor {
  private static final long ROUND_INTERVAL_MS = 1_000;

  static final int CLOSE_ROUND_COUNT = 30;

  private static final int PING_ROUND_COUNT =
      CLOSE_ROUND_COUNT - (int) (Tuning.MAX_ROUND_TRIP_MS / ROUND_INTERVAL_MS);

  /** The rounds that {@link #requirePong} allows beyond a round trip. */
  static final int MIN_PONG_ROUND_COUNT = 5;

  private final ReplicaThread thread;
  private final PeerTable peers;

  LivenessMonitor(ReplicaThread thread, PeerTable peers) {
    this.thread = thread;
    this.peers = peers;
  }

  void scheduleRounds() {
    thread.schedule(
        ROUND_INTERVAL_MS,
        () -> {
          runRound();
          scheduleRounds();
        });
  }

  /** Shortens the silence after which {@code connection} closes to the time that a pong needs. */
  static void requirePong(Connection connection, Duration maxRoundTrip) {
    long roundCount = MIN_PONG_ROUND_COUNT + maxRoundTrip.toMillis() / ROUND_INTERVAL_MS;
    connection.silentRoundCount =
        Math.max(
            connection.silentRoundCount,
            (int) Math.max(PING_ROUND_COUNT, CLOSE_ROUND_COUNT - roundCount));
  }

  void runRound() {
    for (Peer peer : peers.getAll()) {
      Connection connection = peer.connection;
      // This node does not read from a peer whose backlog is full.
      if (connection == null || peer.inboundAccount.isFull()) {
        continue;
      }
      connection.silentRoundCount++;
      if (connection.silentRoundCount >= CLOSE_ROUND_COUNT) {
        connection.close();
      } else if (connection.silentRoundCount >= PING_ROUND_COUNT) {
        peer.sendMessage(ControlMessage.Kind.PING, connection.getRemoteIncarnation());
      }
    }
  }
}
