package coop.cirrane.node.transport;

import com.google.common.collect.Iterables;
import coop.cirrane.node.runtime.ReplicaThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides when to dial which peer. Dials start at a limited rate, heaviest peer first, so that cold
 * handshakes leave CPU time for consensus and a quorum is connected early.
 */
final class Dialer {
  private static final long INTERVAL_MS = 20;
  private static final int DIALS_PER_INTERVAL = 3;
  private static final long MIN_BACKOFF_MS = 100;

  /** A restarted peer dials this node itself, so a long backoff only delays a healed partition. */
  private static final long MAX_BACKOFF_MS = 3_000;

  /** This many of the heaviest peers are dialed at once, whichever end is lighter. */
  private static final int URGENT_PEER_COUNT = 128;

  /** Another peer that is lighter has this long to dial, so that a pair needs one handshake. */
  private static final Duration LIGHTER_PEER_DELAY = Duration.ofSeconds(10);

  private final ReplicaThread thread;
  private final Consumer<Peer> dial;
  private List<Peer> peersByWeight = new ArrayList<>();
  private boolean isScheduled;

  Dialer(ReplicaThread thread, Consumer<Peer> dial) {
    this.thread = thread;
    this.dial = dial;
  }

  void setPeers(Collection<Peer> peers) {
    List<Peer> sorted = new ArrayList<>(peers);
    sorted.removeIf(Peer::isGuest);
    // Peers of equal weight are dialed in a different order by each node.
    Collections.shuffle(sorted);
    sorted.sort(Comparator.comparingInt(peer -> -peer.weight));
    for (Peer peer : Iterables.skip(sorted, URGENT_PEER_COUNT)) {
      if (peer.isLighter && peer.failedDialCount == 0) {
        peer.nextDialTimeNs = System.nanoTime() + LIGHTER_PEER_DELAY.toNanos();
      }
    }
    peersByWeight = sorted;
    scheduleDials(0);
  }

  /** Adds a peer without weight. */
  void addPeer(Peer peer) {
    peersByWeight.removeIf(listed -> listed.isRemoved);
    peersByWeight.add(peer);
    scheduleDials(0);
  }

  /** Plans the next dial after a lost connection. */
  void retry(Peer peer) {
    retry(peer, System.nanoTime());
  }

  /** The backoff runs during the dial, so that the next one follows a timeout at once. */
  void retryFailedDial(Peer peer) {
    retry(peer, peer.dialStartTimeNs);
  }

  private void retry(Peer peer, long startTimeNs) {
    long backoffMs =
        Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << Math.min(peer.failedDialCount++, 8));
    long delayMs = ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs);
    peer.nextDialTimeNs = startTimeNs + TimeUnit.MILLISECONDS.toNanos(delayMs);
    scheduleDials(INTERVAL_MS);
  }

  private void scheduleDials(long delayMs) {
    if (!isScheduled) {
      isScheduled = true;
      thread.schedule(delayMs, this::startDials);
    }
  }

  private void startDials() {
    isScheduled = false;
    long nowNs = System.nanoTime();
    List<Peer> duePeers = new ArrayList<>();
    boolean hasWaitingPeer = false;
    for (Peer peer : peersByWeight) {
      if (peer.connection == null && !peer.isDialing && !peer.isRemoved) {
        hasWaitingPeer = true;
        if (nowNs - peer.nextDialTimeNs >= 0) {
          duePeers.add(peer);
        }
      }
    }
    if (hasWaitingPeer) {
      scheduleDials(duePeers.isEmpty() ? MIN_BACKOFF_MS : INTERVAL_MS);
    }
    if (duePeers.isEmpty()) {
      return;
    }
    // One dial goes to the peer that has waited longest, so that unreachable heavy peers cannot use
    // them all.
    Peer mostOverdue =
        Collections.min(duePeers, Comparator.comparingLong(peer -> peer.nextDialTimeNs - nowNs));
    duePeers.remove(mostOverdue);
    duePeers.add(Math.min(duePeers.size(), DIALS_PER_INTERVAL - 1), mostOverdue);
    for (Peer peer : Iterables.limit(duePeers, DIALS_PER_INTERVAL)) {
      peer.isDialing = true;
      peer.dialStartTimeNs = nowNs;
      dial.accept(peer);
    }
  }
}
