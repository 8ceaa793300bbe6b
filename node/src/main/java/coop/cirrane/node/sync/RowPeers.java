package coop.cirrane.node.sync;

import com.google.common.collect.Comparators;
import coop.cirrane.ledger.checkpoint.CheckpointException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The peers that serve one checkpoint's rows. The offering peer has all of them. Any other has the
 * blocks, and the rows that its own state has not changed since.
 */
final class RowPeers {
  private static final Logger LOG = LoggerFactory.getLogger(RowPeers.class);

  /** A busy peer serves a few MB a second, and may share them among several nodes. */
  private static final int MAX_HELPER_COUNT = 15;

  /** Half of a request's timeout. Slower responses may share a link that is full. */
  private static final Duration MAX_PROMPT_DELAY = Duration.ofSeconds(2);

  private static final Duration MIN_OVERDUE_DELAY = Duration.ofMillis(500);

  final String offeringPeerId;

  /** The first {@link #activeHelperCount} are in use. */
  private final SequencedSet<String> helperIds;

  private final Set<String> offerPeerIds;
  private int activeHelperCount = 2;

  /** The recent delay of a large response, which on a slow link is mostly its transfer. */
  private Duration usualDelay = Duration.ZERO;

  /**
   * @param offerPeerIds the peers that were asked for offers. One that fails is removed
   * @param otherPeerIds the further peers that may have the rows, in the order of their use
   */
  RowPeers(String offeringPeerId, Set<String> offerPeerIds, List<String> otherPeerIds) {
    this.offeringPeerId = offeringPeerId;
    this.offerPeerIds = offerPeerIds;
    helperIds = new LinkedHashSet<>(offerPeerIds);
    helperIds.addAll(otherPeerIds);
    helperIds.remove(offeringPeerId);
  }

  /** Returns the offering peer first. */
  List<String> listActiveIds() {
    List<String> peerIds = new ArrayList<>(List.of(offeringPeerId));
    helperIds.stream().limit(activeHelperCount).forEach(peerIds::add);
    return peerIds;
  }

  boolean isOffering(String peerId) {
    return peerId.equals(offeringPeerId);
  }

  /** Adapts the number of requests in flight to this node's link, like a congestion window. */
  void onResponse(Duration delay, long byteCount) {
    boolean isLarge = byteCount >= SyncMessage.RESPONSE_BYTES / 4;
    if (isLarge) {
      usualDelay =
          usualDelay.isZero() ? delay : usualDelay.multipliedBy(3).plus(delay).dividedBy(4);
    }
    if (delay.compareTo(MAX_PROMPT_DELAY) > 0) {
      activeHelperCount /= 2;
    } else if (isLarge) {
      activeHelperCount = Math.min(MAX_HELPER_COUNT, activeHelperCount + 1);
    }
  }

  /** Returns the age from which a request may go to an idle peer too. */
  Duration getOverdueDelay() {
    return Comparators.max(MIN_OVERDUE_DELAY, usualDelay.multipliedBy(3));
  }

  /** Lets an unused peer replace a helper that had none of the rows that it was asked for. */
  void moveToEnd(String helperId) {
    if (helperIds.contains(helperId)) {
      helperIds.addLast(helperId);
    }
  }

  void dropPeer(String peerId, String reason) throws CheckpointException {
    if (isOffering(peerId)) {
      throw new CheckpointException(reason);
    }
    offerPeerIds.remove(peerId);
    if (helperIds.remove(peerId)) {
      LOG.info("bypassing peer {}: {}", peerId, reason);
    }
  }
}
