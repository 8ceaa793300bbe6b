package coop.cirrane.consensus.sync;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.ChainSegment;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches finalized blocks in bulk when this node is behind. A peer's claim to be ahead is only a
 * hint: the node trusts certificates alone, and asks a random peer after each request that fails.
 */
public final class ChainSync {

  private record Hint(Optional<String> peerId, long height, long dueMs) {}

  private final ReplicaContext replica;

  private final ForkDetector forkDetector;

  private @Nullable Hint hint;
  private @Nullable String awaitedPeerId;
  private long requestMs = ReplicaContext.NEVER_MS;
  private long timeoutMs = Tuning.MIN_SYNC_TIMEOUT_MS;
  private int failureCount;

  public ChainSync(ReplicaContext replica, ForkDetector forkDetector) {

    this.replica = replica;

    this.forkDetector = forkDetector;
  }

  public void onHeightClaimed(String peerId, long height) {
    addHint(Optional.of(peerId), height, Tuning.SYNC_HINT_DELAY_MS);
  }

  public void onLaterEpochClaimed(String peerId) {
    addHint(Optional.of(peerId), getHeight() + 1, Tuning.SYNC_EPOCH_HINT_DELAY_MS);
  }

  private void addHint(Optional<String> peerId, long height, long delayMs) {
    long dueMs = replica.getNowMs() + delayMs;
    if (height > getHeight()
        && (hint == null || hint.height() <= getHeight() || dueMs < hint.dueMs())) {
      hint = new Hint(peerId, height, dueMs);
    }
  }

  /** {@code isPolling} is for a node that may get no message that would show it to be behind. */
  public void tick(EpochContext context, CertificateStore certificates, boolean isPolling) {
    long nowMs = replica.getNowMs();

    if (certificates.getFinalizedView() > certificates.getCommittedView()) {
      addHint(Optional.empty(), getHeight() + 1, Tuning.SYNC_HINT_DELAY_MS);
    }
    if (awaitedPeerId != null) {
      if (nowMs - requestMs < timeoutMs) {
        return;
      }
      awaitedPeerId = null;
      failureCount++;
      timeoutMs = Math.min(Tuning.MAX_SYNC_TIMEOUT_MS, timeoutMs * 5 / 4);
    }
    if (hint != null && hint.height() > getHeight() && nowMs >= hint.dueMs()) {
      Optional<String> hintedPeerId = hint.peerId().filter(_ -> failureCount % 3 == 0);
      hint = null;
      request(hintedPeerId.orElseGet(() -> samplePeerId(context)));
    } else if (isPolling && nowMs - requestMs >= Tuning.SYNC_POLL_INTERVAL_MS) {
      request(samplePeerId(context));
    }
  }

  /** Passes a verified segment to {@code commitSegment}, and then requests the next one. */
  public void onResponse(
      EpochContext context,
      String peerId,
      Optional<ChainSegment> segment,
      Consumer<ChainSegment> commitSegment) {
    if (!peerId.equals(awaitedPeerId)) {
      return;
    }
    awaitedPeerId = null;
    timeoutMs =
        Math.clamp(
            4 * (replica.getNowMs() - requestMs),
            Tuning.MIN_SYNC_TIMEOUT_MS,
            Tuning.MAX_SYNC_TIMEOUT_MS);
    long previousHeight = getHeight();
    segment
        .filter(found -> found.verify(replica.scheme(), replica.getFinalizedState().epoch()))
        .ifPresent(commitSegment);
    if (getHeight() == previousHeight) {
      segment.ifPresent(
          found -> forkDetector.onAnnouncement(peerId, new Message.HeadAnnouncement(found.head())));
      failureCount++;
    } else {
      // A peer that serves one block at a time must not keep this node's attention.
      boolean isSubstantial = getHeight() - previousHeight > 1;
      request(
          isSubstantial && replica.host().getRandom().nextInt(4) > 0
              ? peerId
              : samplePeerId(context));
    }
  }

  private void request(String peerId) {
    awaitedPeerId = peerId;
    requestMs = replica.getNowMs();
    replica.send(
        peerId,
        new Message.ChainRequest(replica.getFinalizedState().epoch().number(), getHeight() + 1));
  }

  private String samplePeerId(EpochContext context) {
    List<String> bootstrapPeerIds = replica.config().bootstrapPeerIds();
    if (!bootstrapPeerIds.isEmpty() && replica.host().getRandom().nextBoolean()) {
      return bootstrapPeerIds.get(replica.host().getRandom().nextInt(bootstrapPeerIds.size()));
    }

    return context.getNodeId(context.samplePeer(failureCount));
  }

  private long getHeight() {
    return replica.getFinalizedState().height();
  }
}
