package coop.cirrane.consensus.sync;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches finalized blocks in bulk when this node is behind. A peer's claim to be ahead is only a
 * hint: the node trusts certificates alone, and asks a random peer after each request that fails.
 */
public final class ChainSync {

  private static final int MAX_DRAW_COUNT = 8;

  private record Hint(Optional<String> peerId, long height, long dueMs) {}

  private final ReplicaContext replica;

  private final ForkDetector forkDetector;

  private @Nullable Hint hint;
  private @Nullable NodeSet recentSigners;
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
    recentSigners =
        certificates.getUncommittedFinalizations().stream()
            .findFirst()
            .map(Certificate::signers)
            .orElse(null);
    if (certificates.getFinalizedView() > certificates.getCommittedView()) {
      addHint(
          Optional.empty(),
          getHeight() + 1,
          CatchUpRules.isFarBehind(certificates) ? 0 : Tuning.SYNC_HINT_DELAY_MS);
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
      request(hintedPeerId.orElseGet(() -> samplePeerId(context)), getHeight() + 1);
    } else if (isPolling && nowMs - requestMs >= Tuning.SYNC_POLL_INTERVAL_MS) {
      request(samplePeerId(context), getHeight() + 1);
    }
  }

  /**
   * Requests the blocks after a verified segment, and passes the segment to {@code commitSegment}
   * in a later step, so that the request leaves first and the next transfer overlaps the execution.
   */
  public void onResponse(
      EpochContext context,
      String peerId,
      Optional<ChainSegment> response,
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
    ChainSegment segment = response.orElse(null);
    if (segment == null || !isUseful(segment) || !segment.verify(replica.scheme(), context.epoch)) {
      response.ifPresent(
          found -> forkDetector.onAnnouncement(peerId, new Message.HeadAnnouncement(found.head())));
      failureCount++;
      return;
    }
    long lastHeight = segment.blocks().getLast().header().height();
    // A peer that serves one block at a time must not keep this node's attention.
    boolean keepsPeer = lastHeight - getHeight() > 1 && replica.host().getRandom().nextInt(4) > 0;
    request(keepsPeer ? peerId : samplePeerId(context), lastHeight + 1);
    context.runLater(0, () -> commitSegment.accept(segment));
  }

  private boolean isUseful(ChainSegment segment) {
    return segment.blocks().getFirst().header().height() <= getHeight() + 1
        && segment.blocks().getLast().header().height() > getHeight();
  }

  private void request(String peerId, long fromHeight) {
    awaitedPeerId = peerId;
    requestMs = replica.getNowMs();
    replica.send(
        peerId, new Message.ChainRequest(replica.getFinalizedState().epoch().number(), fromHeight));
  }

  private String samplePeerId(EpochContext context) {
    List<String> bootstrapPeerIds = replica.config().bootstrapPeerIds();
    if (!bootstrapPeerIds.isEmpty() && replica.host().getRandom().nextBoolean()) {
      return bootstrapPeerIds.get(replica.host().getRandom().nextInt(bootstrapPeerIds.size()));
    }

    // The signers of a recent finalization are rarely catching up themselves. Some draws ignore
    // them, because the heavy ones besides this node may all be faulty.
    int drawCount = failureCount % 4 == 3 ? 0 : MAX_DRAW_COUNT;
    int peerIndex = context.samplePeer(failureCount);
    for (int draw = 0;
        draw < drawCount && recentSigners != null && !recentSigners.contains(peerIndex);
        draw++) {
      peerIndex = context.samplePeer(failureCount);
    }
    return context.getNodeId(peerIndex);
  }

  private long getHeight() {
    return replica.getFinalizedState().height();
  }
}
