package coop.cirrane.node.transport;

import coop.cirrane.node.runtime.ReplicaThread;

/**
 * Closes connections that deliver nothing, not even a pong. The kernel cannot detect those behind a
 * TCP proxy, which acknowledges the data itself. Silence is counted in rounds, so that a pause of
 * this node is not taken for one of its peers.
 */
final class LivenessMonitor {
  private static final long ROUND_INTERVAL_MS = 1_000;

  /** Above the interval of health reports, so that a healthy cluster sends no pings. */
  static final int PING_ROUND_COUNT = 25;

  static final int CLOSE_ROUND_COUNT = 30;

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
