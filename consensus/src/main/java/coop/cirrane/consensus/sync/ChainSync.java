package coop.cirrane.consensus.sync;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.SegmentVerifier;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.Ledger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches finalized blocks in bulk when this node is behind. A peer's claim to be ahead is only a
 * hint: the node trusts certificates alone, and asks a random peer after each request that fails.
 * While the replies are full, it asks several peers for consecutive segments, so that the execution
 * never waits for a transfer. See journal/catch-up.md.
 */
public final class ChainSync {
  private static final int MAX_DRAW_COUNT = 8;

  /** The segments that are requested or wait for their commit. One peer serves 16 MB/s. */
  private static final int MAX_SEGMENT_COUNT = 4;

  /** Leaves a margin, since a reply that the server's limit shortens costs another round trip. */
  private static final int TARGET_SEGMENT_BYTES = BlockServer.SEGMENT_BYTE_COUNT * 3 / 4;

  /** Covers a segment from a near peer. */
  private static final long MIN_HEDGE_DELAY_MS = 150;

  private record Hint(Optional<String> peerId, long height, long dueMs) {}

  /**
   * {@code blockCount} is 0 for as many blocks as the peer has and sends. A request with {@code
   * pendingLinks} only serves to prove them; see {@link SegmentVerifier}.
   */
  private record Request(
      long fromHeight, int blockCount, long sentMs, List<BlockHeader> pendingLinks) {}

  private final ReplicaContext replica;
  private final ForkDetector forkDetector;
  private final SegmentVerifier verifier;
  private final Map<String, Request> requestsByPeer = new LinkedHashMap<>();

  /** Verified segments of the current epoch, by the height of their first block. */
  private final NavigableMap<Long, ChainSegment> segments = new TreeMap<>();

  private @Nullable Hint hint;
  private @Nullable NodeSet recentSigners;
  private int leaderIndex = -1;

  /** The blocks per request, or 0 for one request at a time. */
  private int strideBlockCount;

  private long requestMs = ReplicaContext.NEVER_MS;

  /** When this node fell behind, or last committed a segment. */
  private long progressMs = ReplicaContext.NEVER_MS;

  private long replayStartMs;
  private boolean isBehind;
  private long timeoutMs = Tuning.MIN_SYNC_TIMEOUT_MS;

  /** Follows the fastest recent replies, since this node's own backlog delays the others. */
  private long hedgeDelayMs = MIN_HEDGE_DELAY_MS;

  private int failureCount;
  private boolean isCommitScheduled;
  private boolean isReadingOrphans;

  public ChainSync(ReplicaContext replica, ForkDetector forkDetector) {
    this.replica = replica;
    this.forkDetector = forkDetector;
    verifier = new SegmentVerifier(replica.scheme());
  }

  /** Sets {@link EpochContext#isReplaying}. A transfer that stalls ends that state. */
  public void updateReplaying(EpochContext context, CertificateStore certificates) {
    boolean wasBehind = isBehind;
    // A few skipped windows also put many views between two blocks.
    isBehind =
        CatchUpRules.isFarBehind(certificates)
            ? wasBehind || getLedgerAgeMs() > Tuning.MAX_CLOCK_SKEW_MS
            : wasBehind && !CatchUpRules.isNearTip(certificates);
    if (isBehind && !wasBehind) {
      progressMs = replica.getNowMs();
      replayStartMs = progressMs;
      request(samplePeerId(context), getHeight() + 1);
    } else if (wasBehind && !isBehind) {
      context.log(
          "caught up to height "
              + getHeight()
              + " in "
              + (replica.getNowMs() - replayStartMs)
              + " ms");
    }
    context.setReplaying(
        isBehind && replica.getNowMs() - progressMs < 2 * Tuning.MIN_SYNC_TIMEOUT_MS);
  }

  private long getLedgerAgeMs() {
    return replica.host().getWallTimeMs() - replica.getFinalizedState().timestampMs();
  }

  public void onHeightClaimed(String peerId, long height) {
    addHint(Optional.of(peerId), height, Tuning.SYNC_HINT_DELAY_MS);
  }

  /** A guest can be a banned node that never answers, so its claim leads to a drawn peer. */
  public void onLaterEpochClaimed(String peerId) {
    boolean isSource =
        replica.getFinalizedState().epoch().snapshot().indexOf(peerId) >= 0
            || replica.config().bootstrapPeerIds().contains(peerId);
    addHint(
        Optional.of(peerId).filter(_ -> isSource),
        getHeight() + 1,
        Tuning.SYNC_EPOCH_HINT_DELAY_MS);
  }

  private void addHint(Optional<String> peerId, long height, long delayMs) {
    long dueMs = replica.getNowMs() + delayMs;
    if (height > getHeight()
        && (hint == null || hint.height() <= getHeight() || dueMs < hint.dueMs())) {
      hint = new Hint(peerId, height, dueMs);
    }
  }

  /** The waiting segments and their scheduled commit belong to the closed epoch. */
  public void onEpochStarted() {
    segments.clear();
    isCommitScheduled = false;
  }

  /** {@code isPolling} is for a node that may get no message that would show it to be behind. */
  public void tick(EpochContext context, CertificateStore certificates, boolean isPolling) {
    updateReplaying(context, certificates);
    long nowMs = replica.getNowMs();
    leaderIndex = context.schedule.getLeader(certificates.getCurrentWindow());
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
    if (requestsByPeer.values().removeIf(request -> nowMs - request.sentMs() >= timeoutMs)) {
      failureCount++;
      timeoutMs = Math.min(Tuning.MAX_SYNC_TIMEOUT_MS, timeoutMs * 5 / 4);
    }
    if (isCommitScheduled) {
      return;
    }
    if (findRequestedEnd(getHeight() + 1).isPresent()) {
      if (isBehind && nowMs - requestMs >= hedgeDelayMs) {
        // The core is idle, so a second copy costs less than the wait for the timeout.
        hedgeDelayMs = Math.min(Tuning.MAX_SYNC_TIMEOUT_MS, hedgeDelayMs * 3 / 2);
        request(samplePeerId(context), getHeight() + 1);
      }
      return;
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
   * in a later step, so that the requests leave first.
   */
  public void onResponse(
      EpochContext context,
      String peerId,
      Optional<ChainSegment> response,
      Consumer<ChainSegment> commitSegment) {
    Request request = requestsByPeer.remove(peerId);
    if (request == null) {
      return;
    }
    timeoutMs =
        Math.clamp(
            4 * (replica.getNowMs() - request.sentMs()),
            Tuning.MIN_SYNC_TIMEOUT_MS,
            Tuning.MAX_SYNC_TIMEOUT_MS);
    ChainSegment segment = response.orElse(null);
    boolean isLinkRequest = !request.pendingLinks().isEmpty();
    List<BlockHeader> pendingLinks = new ArrayList<>(request.pendingLinks());
    if (segment == null
        || !isUseful(segment, request)
        || !verifier.verifySegment(segment, context.epoch, pendingLinks)) {
      response.ifPresent(
          found -> forkDetector.onAnnouncement(peerId, new Message.HeadAnnouncement(found.head())));
      failureCount++;
      if (pendingLinks.size() > request.pendingLinks().size()) {
        sendRequest(peerId, pendingLinks.getLast().height(), 1, pendingLinks);
      } else {
        readOrphanedSegment(context, commitSegment);
      }
      return;
    }
    if (isLinkRequest) {
      requestSegments(context);
      return;
    }
    long byteCount = segment.blocks().stream().mapToLong(BlockBudget::countBytes).sum();
    // A segment ends at a stored head, so an honest peer too can send less than it was asked for.
    boolean isFull =
        2 * byteCount > TARGET_SEGMENT_BYTES
            || (request.blockCount() > 0 && 2 * segment.blocks().size() > request.blockCount());
    if (isFull) {
      hedgeDelayMs =
          Math.clamp(2 * (replica.getNowMs() - request.sentMs()), MIN_HEDGE_DELAY_MS, hedgeDelayMs);
      // Other certificates can be stale or absent, and the replay would end at the last of them.
      replica.send(
          peerId, new Message.CertificateRequest(context.getEpochNumber(), Views.MAX_VIEW));
    }
    strideBlockCount =
        isFull
            ? Math.clamp(
                (long) TARGET_SEGMENT_BYTES * segment.blocks().size() / byteCount,
                1,
                ChainSegment.MAX_BLOCK_COUNT)
            : 0;
    // A peer that serves a few blocks at a time must not keep this node's attention.
    failureCount = isFull ? 0 : failureCount + 1;
    segments.merge(
        getFirstHeight(segment),
        segment,
        (old, added) -> getLastHeight(added) > getLastHeight(old) ? added : old);
    requestSegments(context);
    scheduleCommit(context, commitSegment);
  }

  /** After damage on every node, this node's own orphans can hold the only next blocks. */
  private void readOrphanedSegment(EpochContext context, Consumer<ChainSegment> commitSegment) {
    Ledger ledger = replica.ledger();
    long fromHeight = getHeight() + 1;
    if (isReadingOrphans || isCommitScheduled || !ledger.mayHoldOrphanedBlock(fromHeight)) {
      return;
    }
    isReadingOrphans = true;
    replica
        .host()
        .offload(
            () -> ledger.readOrphanedChain(fromHeight, BlockServer.SEGMENT_BYTE_COUNT),
            result -> {
              isReadingOrphans = false;
              ChainSegment segment = result.filter(this::extendsLedger).orElse(null);
              if (segment != null
                  && context.isOpen()
                  && segment.verify(replica.scheme(), context.epoch)) {
                segments.putIfAbsent(fromHeight, segment);
                requestSegments(context);
                scheduleCommit(context, commitSegment);
              }
            });
  }

  private boolean extendsLedger(ChainSegment segment) {
    return segment
        .blocks()
        .getFirst()
        .header()
        .parentHash()
        .equals(replica.getFinalizedState().blockHash());
  }

  private boolean isUseful(ChainSegment segment, Request request) {
    return getFirstHeight(segment) <= Math.max(request.fromHeight(), getHeight() + 1)
        && getLastHeight(segment) >= Math.max(request.fromHeight(), getHeight() + 1);
  }

  /** Commits one segment per step, so that the replies and the timers get their turns. */
  private void scheduleCommit(EpochContext context, Consumer<ChainSegment> commitSegment) {
    if (isCommitScheduled || segments.isEmpty() || segments.firstKey() > getHeight() + 1) {
      return;
    }
    isCommitScheduled = true;
    context.runLater(
        0,
        () -> {
          isCommitScheduled = false;
          ChainSegment segment = segments.pollFirstEntry().getValue();
          commitSegment.accept(segment);
          progressMs = replica.getNowMs();
          if (strideBlockCount > 0) {
            requestSegments(context);
          }
          scheduleCommit(context, commitSegment);
        });
  }

  /** Requests the lowest heights that no segment and no request covers. */
  private void requestSegments(EpochContext context) {
    int maxCount = strideBlockCount > 0 ? MAX_SEGMENT_COUNT : 2;
    long height = getHeight() + 1;
    for (int count = 0; count < maxCount; count++) {
      Map.Entry<Long, ChainSegment> held = segments.floorEntry(height);
      if (held != null && getLastHeight(held.getValue()) >= height) {
        height = getLastHeight(held.getValue()) + 1;
        continue;
      }
      if (findRequestedEnd(height).isEmpty()) {
        request(samplePeerId(context), height);
      }
      OptionalLong endHeight = findRequestedEnd(height);
      if (endHeight.isEmpty() || strideBlockCount == 0) {
        return;
      }
      height = endHeight.getAsLong();
    }
  }

  /** Returns the height after the blocks that a request for {@code height} is expected to yield. */
  private OptionalLong findRequestedEnd(long height) {
    return requestsByPeer.values().stream()
        .filter(request -> request.fromHeight() <= height)
        .mapToLong(request -> request.fromHeight() + Math.max(1, request.blockCount()))
        .filter(endHeight -> endHeight > height)
        .max();
  }

  /** A peer gets one request at a time, since a reply does not name its request. */
  private void request(String peerId, long fromHeight) {
    // Faulty peers can prolong their link requests, which therefore take no other request's slot.
    long requestCount =
        requestsByPeer.values().stream()
            .filter(request -> request.pendingLinks().isEmpty())
            .count();
    if (requestCount < 2 * MAX_SEGMENT_COUNT && !requestsByPeer.containsKey(peerId)) {
      int blockCount =
          (int)
              LongStream.concat(
                      requestsByPeer.values().stream().mapToLong(Request::fromHeight),
                      segments.keySet().stream().mapToLong(Long::longValue))
                  .filter(height -> height > fromHeight)
                  .map(height -> height - fromHeight)
                  .reduce(strideBlockCount, Math::min);
      requestMs = replica.getNowMs();
      sendRequest(peerId, fromHeight, blockCount, List.of());
    }
  }

  private void sendRequest(
      String peerId, long fromHeight, int blockCount, List<BlockHeader> pendingLinks) {
    requestsByPeer.put(
        peerId, new Request(fromHeight, blockCount, replica.getNowMs(), pendingLinks));
    replica.send(
        peerId,
        new Message.ChainRequest(
            replica.getFinalizedState().epoch().number(),
            fromHeight,
            blockCount == 0 ? ChainSegment.MAX_BLOCK_COUNT : blockCount));
  }

  private String samplePeerId(EpochContext context) {
    List<String> bootstrapPeerIds = replica.config().bootstrapPeerIds();
    if (!bootstrapPeerIds.isEmpty() && replica.host().getRandom().nextBoolean()) {
      return bootstrapPeerIds.get(replica.host().getRandom().nextInt(bootstrapPeerIds.size()));
    }
    // Some draws ignore the preference, because the heavy signers may all be faulty.
    int drawCount = failureCount % 4 == 3 ? 0 : MAX_DRAW_COUNT;
    int peerIndex = context.samplePeer(failureCount);
    for (int draw = 0; draw < drawCount && !isPreferred(context, peerIndex); draw++) {
      peerIndex = context.samplePeer(failureCount);
    }
    return context.getNodeId(peerIndex);
  }

  /** The signers of a recent finalization are rarely catching up themselves. */
  private boolean isPreferred(EpochContext context, int peerIndex) {
    return (recentSigners == null || recentSigners.contains(peerIndex))
        && (peerIndex != leaderIndex || strideBlockCount == 0)
        && !requestsByPeer.containsKey(context.getNodeId(peerIndex));
  }

  private long getHeight() {
    return replica.getFinalizedState().height();
  }

  private static long getFirstHeight(ChainSegment segment) {
    return segment.blocks().getFirst().header().height();
  }

  private static long getLastHeight(ChainSegment segment) {
    return segment.blocks().getLast().header().height();
  }
}
