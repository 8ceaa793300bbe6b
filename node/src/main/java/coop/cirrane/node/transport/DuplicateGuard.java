package coop.cirrane.node.transport;

import com.google.common.util.concurrent.RateLimiter;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.transport.ControlMessage.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second running copy of a node from signing. A peer replaces its connection to a node with
 * one from another process only if the first process no longer answers. The copy then hears from no
 * quorum, which it needs before it signs, and stops once more than a third of the weight has
 * refused it. See journal/duplicate-nodes.md.
 */
final class DuplicateGuard {
  private static final Logger LOG = LoggerFactory.getLogger(DuplicateGuard.class);

  /** Delays only a node whose previous process left its connections open, as in a power loss. */
  private static final long PING_TIMEOUT_MS = 2_000;

  /** Lets the refusal leave before the connection closes. */
  private static final long CLOSE_DELAY_MS = 200;

  /** Longer than the dial backoff, so that a peer that still refuses renews its refusal. */
  private static final Duration REFUSAL_LIFETIME = Duration.ofSeconds(10);

  private final ReplicaThread thread;
  private final long incarnation;
  private final TransportMetrics metrics;
  private final Consumer<Connection> acceptConnection;
  private final Consumer<Throwable> onFailure;
  private final RateLimiter logLimiter = RateLimiter.create(0.2);

  /** By peer, the connection of a new process that waits for the outcome of a ping. */
  private final Map<Peer, Connection> waitingConnections = new HashMap<>();

  private final Map<Peer, Long> refusalTimesNs = new HashMap<>();
  private long totalWeight;

  DuplicateGuard(
      ReplicaThread thread,
      long incarnation,
      TransportMetrics metrics,
      Consumer<Connection> acceptConnection,
      Consumer<Throwable> onFailure) {
    this.thread = thread;
    this.incarnation = incarnation;
    this.metrics = metrics;
    this.acceptConnection = acceptConnection;
    this.onFailure = onFailure;
  }

  void setTotalWeight(long totalWeight) {
    this.totalWeight = totalWeight;
  }

  /** Accepts {@code candidate} now, or holds it while another process of its node may still run. */
  void onEstablished(Peer peer, Connection candidate) {
    Connection current = peer.connection;
    if (peer.weight == 0
        || current == null
        || current.getRemoteIncarnation() == candidate.getRemoteIncarnation()) {
      acceptConnection.accept(candidate);
      return;
    }
    Connection earlier = waitingConnections.put(peer, candidate);
    if (earlier != null) {
      earlier.close();
    }
    peer.sendMessage(Kind.PING, current.getRemoteIncarnation());
    thread.schedule(
        PING_TIMEOUT_MS,
        () -> {
          // Closed and not drained, so that a process that was only paused delivers no more votes.
          if (candidate.equals(waitingConnections.get(peer)) && peer.connection != null) {
            peer.connection.close();
          }
        });
  }

  /** Must be called after the peer has detached {@code closed}. */
  void onClosed(Peer peer, Connection closed) {
    waitingConnections.remove(peer, closed);
    Connection waiting = peer.connection == null ? waitingConnections.remove(peer) : null;
    if (waiting != null) {
      acceptConnection.accept(waiting);
    }
  }

  void onMessage(Peer peer, ControlMessage message) {
    if (message.kind() == Kind.PONG) {
      onPong(peer, message.incarnation());
    } else if (message.incarnation() == incarnation && message.kind() == Kind.PING) {
      peer.sendMessage(Kind.PONG, incarnation);
    } else if (message.incarnation() == incarnation && peer.weight > 0) {
      metrics.duplicateReportCount.increment();
      logWarning("peer " + peer.id + " reports that two running processes use this node's keys");
      if (message.kind() == Kind.REFUSED) {
        onRefused(peer);
      }
    }
  }

  private void onPong(Peer peer, long remoteIncarnation) {
    Connection current = peer.connection;
    if (current == null || current.getRemoteIncarnation() != remoteIncarnation) {
      return;
    }
    Connection refused = waitingConnections.remove(peer);
    if (refused != null) {
      logWarning("refused a second running process of node " + peer.id);
      refused.writeFrame(
          new ControlMessage(Kind.REFUSED, refused.getRemoteIncarnation()).toFrame());
      refused.closeAfter(CLOSE_DELAY_MS);
      peer.sendMessage(Kind.DUPLICATE_SEEN, remoteIncarnation);
    }
  }

  private void onRefused(Peer peer) {
    long nowNs = System.nanoTime();
    refusalTimesNs.put(peer, nowNs);
    refusalTimesNs.values().removeIf(timeNs -> nowNs - timeNs > REFUSAL_LIFETIME.toNanos());
    long refusingWeight =
        refusalTimesNs.keySet().stream()
            .mapToLong(refusing -> refusing.isRemoved ? 0 : refusing.weight)
            .sum();
    // Faulty nodes hold less than a third, so they cannot stop this node.
    if (3 * refusingWeight >= totalWeight) {
      onFailure.accept(
          new IOException(
              "another running process uses this node's keys: peers with weight "
                  + refusingWeight
                  + " of "
                  + totalWeight
                  + " are connected to it; stop one of the two"));
    }
  }

  private void logWarning(String text) {
    if (logLimiter.tryAcquire()) {
      LOG.warn("{}", text);
    }
  }
}
