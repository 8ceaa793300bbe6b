package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.disk.ScratchWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Encodes the receipt frames of one stream. A receipt of 600 independent ballots has about 100 KB
 * of proofs, and all ballots of a block have about as much. So a busy stream gets each block's
 * ballots once, and its client selects from them. One thread uses an instance at a time.
 */
public final class BundleEncoder {
  /** About the rate at which 600 nodes produce ballots. */
  static final long MIN_SHARING_BYTES_PER_INTERVAL = 1_500_000;

  static final long INTERVAL_NS = 1_000_000_000L;

  /** A group that would need more new blocks than its share of these gets proofs instead. */
  private static final int NEW_BLOCKS_PER_RECEIPT = 2;

  private static final int NEW_BLOCKS_PER_BUNDLE = 4;

  /**
   * Receipts keep using a block until its batches are decided. Then it is only a client's garbage.
   */
  private static final long MAX_IDLE_NS = 2_000_000_000L;

  private static final ScratchWriter BUNDLE_BUFFER = new ScratchWriter();
  private static final ScratchWriter PREFIX_BUFFER = new ScratchWriter();

  private final LedgerArchive archive;
  private final boolean allowsSharing;
  private final LongSupplier getTimeNs;

  private record HeldBlock(int cost, long lastUseNs) {}

  /** The blocks that the client holds, least recently used first. */
  private final SequencedMap<Long, HeldBlock> heldBlocks = new LinkedHashMap<>();

  private boolean isAbridged;
  private long heldCost;
  private long intervalStartNs;
  private long intervalByteCount;
  private int intervalReceiptCount;

  /** The receipts per interval below which sharing ends, or 0 while the stream gets proofs. */
  private volatile int minReceiptCount;

  public BundleEncoder(LedgerArchive archive, boolean allowsSharing, LongSupplier getTimeNs) {
    this.archive = archive;
    this.allowsSharing = allowsSharing;
    this.getTimeNs = getTimeNs;
    intervalStartNs = getTimeNs.getAsLong();
  }

  /** Lets later frames omit the transitions that the client can fetch in pages. */
  void allowAbridgedTransitions() {
    isAbridged = true;
  }

  /** Thread-safe. */
  public boolean isSharing() {
    return minReceiptCount > 0;
  }

  /** Returns one frame, which the caller must send. A failure leaves the window unchanged. */
  public ByteBuf encodeFrame(
      List<Long> ledgerIndexes, long knownEpoch, ByteBufAllocator allocator) {
    updateMode();
    Selection selection =
        new Selection(NEW_BLOCKS_PER_BUNDLE + NEW_BLOCKS_PER_RECEIPT * ledgerIndexes.size());
    ByteWriter bundle = BUNDLE_BUFFER.take();
    archive.writeBundle(
        ledgerIndexes,
        archive.findLatestHead().orElseThrow(),
        knownEpoch,
        isAbridged,
        isSharing() ? Optional.of(selection::tryShareBlocks) : Optional.empty(),
        bundle);
    ByteWriter prefix = PREFIX_BUFFER.take();
    if (isSharing() || !heldBlocks.isEmpty()) {
      StreamFrame.SharedReceipts.writePrefix(
          prefix,
          updateWindow(selection),
          List.copyOf(selection.addedBlocks.values()),
          selection.heightsByGroup,
          bundle.size());
    } else {
      StreamFrame.Receipts.writePrefix(prefix, bundle.size());
    }
    intervalByteCount += bundle.size();
    intervalReceiptCount += ledgerIndexes.size();
    return allocator
        .ioBuffer(prefix.size() + bundle.size())
        .writeBytes(prefix.asByteBuffer())
        .writeBytes(bundle.asByteBuffer());
  }

  /** Sharing starts at a rate of bytes, and ends at half of the rate of receipts that caused it. */
  private void updateMode() {
    long elapsedNs = getTimeNs.getAsLong() - intervalStartNs;
    double scale = (double) INTERVAL_NS / Math.max(elapsedNs, INTERVAL_NS);
    if (isSharing()) {
      if (elapsedNs >= INTERVAL_NS && scale * intervalReceiptCount < minReceiptCount) {
        minReceiptCount = 0;
      }
    } else if (allowsSharing && scale * intervalByteCount >= MIN_SHARING_BYTES_PER_INTERVAL) {
      minReceiptCount =
          (int)
              Math.ceil(
                  MIN_SHARING_BYTES_PER_INTERVAL / 2.0 * intervalReceiptCount / intervalByteCount);
    }
    if (elapsedNs < INTERVAL_NS) {
      return;
    }
    intervalStartNs += elapsedNs;
    intervalByteCount = 0;
    intervalReceiptCount = 0;
  }

  /** Adds the selected blocks, and returns the heights that the client must drop. */
  private List<Long> updateWindow(Selection selection) {
    long nowNs = getTimeNs.getAsLong();
    selection.neededCosts.forEach(
        (height, cost) ->
            heldCost += heldBlocks.putLast(height, new HeldBlock(cost, nowNs)) == null ? cost : 0);
    List<Long> droppedHeights = new ArrayList<>();
    while (heldCost > (isSharing() ? ApiLimits.MAX_SHARED_BALLOT_BYTES : 0)
        || (heldCost > 0 && nowNs - heldBlocks.firstEntry().getValue().lastUseNs() > MAX_IDLE_NS)) {
      Map.Entry<Long, HeldBlock> oldest = heldBlocks.pollFirstEntry();
      heldCost -= oldest.getValue().cost();
      droppedHeights.add(oldest.getKey());
    }
    return droppedHeights;
  }

  /** The blocks to which the groups of one bundle refer. */
  private final class Selection {
    final List<List<Long>> heightsByGroup = new ArrayList<>();
    final Map<Long, StreamFrame.SharedBlock> addedBlocks = new TreeMap<>();
    final Map<Long, Integer> neededCosts = new TreeMap<>();
    private long neededCost;
    private int freeBlockCount;

    Selection(int maxNewBlockCount) {
      freeBlockCount = maxNewBlockCount;
    }

    boolean tryShareBlocks(List<Long> heights) {
      List<Long> newHeights =
          heights.stream()
              .filter(height -> !heldBlocks.containsKey(height) && !addedBlocks.containsKey(height))
              .toList();
      boolean isShared =
          newHeights.size() <= freeBlockCount && heights.stream().allMatch(this::tryAddBlock);
      heightsByGroup.add(isShared ? heights : List.of());
      return isShared;
    }

    /** Returns false if the window cannot hold the block beside the others of this bundle. */
    private boolean tryAddBlock(long height) {
      if (neededCosts.containsKey(height)) {
        return true;
      }
      HeldBlock held = heldBlocks.get(height);
      StreamFrame.SharedBlock added = null;
      int cost;
      if (held == null) {
        freeBlockCount--;
        added = new StreamFrame.SharedBlock(height, archive.readBodyWithoutProposals(height));
        cost = StreamFrame.SharedBlock.getCost(added.body().length);
      } else {
        cost = held.cost();
      }
      if (neededCost + cost > ApiLimits.MAX_SHARED_BALLOT_BYTES) {
        return false;
      }
      if (added != null) {
        addedBlocks.put(height, added);
      }
      neededCosts.put(height, cost);
      neededCost += cost;
      return true;
    }
  }
}
