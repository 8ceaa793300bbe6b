package coop.cirrane.consensus.dissemination;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Requests an announced block that does not arrive by itself: from one source at a time, and from
 * each source once per view.
 */
final class BlockPuller {
  /** The wait for a relay's copy, or for a source's answer, if blocks are small. */
  private static final long MIN_DELAY_MS = 25;

  /** The wait grows with the blocks, of which a relay sends many copies before the last arrives. */
  private static final int BLOCK_BYTES_PER_DELAY_MS = 8 << 10;

  /** A block that this node lacks, and the hash that each source has announced for its view. */
  private static final class MissingBlock {
    final Map<Integer, Digest> unaskedSources = new LinkedHashMap<>();
    final BitSet askedSources = new BitSet();
    boolean awaitsReliableSource;
    boolean isTimerScheduled;
  }

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final NavigableMap<Long, MissingBlock> missingByView = new TreeMap<>();

  /** The sources that have not answered their last request. */
  private final BitSet unreliableSources = new BitSet();

  private long delayMs = MIN_DELAY_MS;

  BlockPuller(EpochContext context, CertificateStore certificates, BlockTree tree) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
  }

  /** Returns whether {@code view} is near and has no block. Catch-up serves a node that lags. */
  boolean isMissing(long view) {
    return view > certificates.getCommittedView()
        && view >= certificates.getCurrentView() - Views.WINDOW_LENGTH
        && Views.getWindow(view) <= certificates.getCurrentWindow() + 1
        && !tree.hasBlockAt(view)
        && !CatchUpRules.isLagging(certificates);
  }

  void updateDelay(Block block) {
    delayMs =
        Math.min(
            context.replica.config().viewTimeoutMs() / 4,
            MIN_DELAY_MS + block.getBodyByteCount() / BLOCK_BYTES_PER_DELAY_MS);
  }

  /** Takes any copy of a block, and returns whether this node requested it here. */
  @CanIgnoreReturnValue
  boolean onBlock(int senderIndex, Block block) {
    updateDelay(block);
    MissingBlock missing = missingByView.get(block.view());
    if (missing == null || !missing.askedSources.get(senderIndex)) {
      return false;
    }
    unreliableSources.clear(senderIndex);
    return true;
  }

  /** Takes a peer's unverified claim that it holds a block that {@link #isMissing}. */
  void addSource(int sourceIndex, Message.BlockAnnouncement announcement, boolean isUrgent) {
    long view = announcement.view();
    MissingBlock missing = missingByView.computeIfAbsent(view, _ -> new MissingBlock());
    if (missing.askedSources.get(sourceIndex)) {
      return;
    }
    missing.unaskedSources.putIfAbsent(sourceIndex, announcement.blockHash());
    if (isUrgent && !missing.awaitsReliableSource && !unreliableSources.get(sourceIndex)) {
      requestBlock(missing, sourceIndex);
    } else {
      scheduleRequests(view, missing);
    }
  }

  private void scheduleRequests(long view, MissingBlock missing) {
    if (!missing.isTimerScheduled && !missing.unaskedSources.isEmpty()) {
      missing.isTimerScheduled = true;
      context.runLater(delayMs, () -> askSources(view, missing));
    }
  }

  /** Asks the unreliable sources, which may have become reliable, and the first reliable one. */
  private void askSources(long view, MissingBlock missing) {
    missing.isTimerScheduled = false;
    if (!isMissing(view)) {
      return;
    }
    missing.awaitsReliableSource = false;
    for (int sourceIndex : List.copyOf(missing.unaskedSources.keySet())) {
      if (!missing.awaitsReliableSource || unreliableSources.get(sourceIndex)) {
        requestBlock(missing, sourceIndex);
      }
    }
    scheduleRequests(view, missing);
  }

  private void requestBlock(MissingBlock missing, int sourceIndex) {
    Digest blockHash = requireNonNull(missing.unaskedSources.remove(sourceIndex));
    missing.awaitsReliableSource |= !unreliableSources.get(sourceIndex);
    missing.askedSources.set(sourceIndex);
    unreliableSources.set(sourceIndex);
    context.send(sourceIndex, new Message.BlockRequest(context.getEpochNumber(), blockHash));
  }

  void prune() {
    long oldestView = certificates.getCurrentView() - Views.WINDOW_LENGTH;
    missingByView.headMap(Math.max(certificates.getCommittedView() + 1, oldestView)).clear();
  }
}
