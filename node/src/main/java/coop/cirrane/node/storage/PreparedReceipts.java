package coop.cirrane.node.storage;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.ReceiptPriority;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.BallotList;
import coop.cirrane.core.receipt.BallotTracker;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects, at each commit, what the receipts of subscribed proposals need: the proposal, its batch
 * tree, and its ballots with their records. So a receipt reads no block, however late its ballots
 * are, and the memory follows this node's own clients. Beyond the limits the oldest proposals go,
 * and a {@link SelectionPass} reads their blocks from the disk. Thread-safe. See
 * journal/receipt-cost.md.
 */
final class PreparedReceipts {
  /**
   * A pause of 30 s takes about 100 MiB for a fifth of the peak, under the delayed votes of 600
   * nodes. The passes for evicted proposals need more memory than their eviction frees.
   */
  static final long MAX_BYTE_COUNT = 144 << 20;

  /** A served proposal stays for this long, since it can have several subscribers. */
  private static final long SERVED_RETENTION_MS = 2_000;

  /** A proposal that awaits manual votes is not followed for days. */
  private static final long MAX_AGE_MS = 120_000;

  private static final int BATCH_OVERHEAD_BYTES = 1_000;
  private static final int BLOCK_OVERHEAD_BYTES = 48;
  private static final int PROPOSAL_OVERHEAD_BYTES = 800;
  private static final int TREE_BYTES_PER_LEAF = 64;

  /**
   * A subscribed proposal. Immutable.
   *
   * @param ballots those of the blocks up to {@code lastHeight}, and up to the deadline
   * @param decision its entry, if {@code ballots} include all that the entry counts
   */
  record Prepared(
      SignedProposal proposal,
      BlockHeader opening,
      BallotList ballots,
      long lastHeight,
      @Nullable Entry decision) {}

  /**
   * What the subscribers need of one block.
   *
   * @param subscribedPositions among its proposals
   * @param awaitedEntries the offsets, among its entries, of the decisions whose receipt is due
   */
  record Demand(BitSet subscribedPositions, BitSet awaitedEntries) {}

  /** The subscribed proposals that one block opened. */
  private static final class Batch {
    final BlockHeader header;
    final MerkleTree tree;
    final long[] numbers;
    int heldCount;

    Batch(Block block, List<SignedProposal> proposals, BitSet positions) {
      header = block.header();
      tree = new MerkleTree(Lists.transform(proposals, SignedProposal::id));
      long firstNumber = header.extension().orElseThrow().firstProposalNumber();
      numbers = positions.stream().mapToLong(position -> firstNumber + position).toArray();
      heldCount = numbers.length;
    }

    long getByteCount() {
      return BATCH_OVERHEAD_BYTES + (long) TREE_BYTES_PER_LEAF * header.batchSize();
    }
  }

  private static final class Item {
    final SignedProposal proposal;
    final Batch batch;
    final BallotList ballots;

    /** The last block that has added its ballots, once no further block adds any. */
    long endHeight = Long.MAX_VALUE;

    @Nullable Entry decision;
    boolean isServed;

    Item(SignedProposal proposal, Batch batch, BallotList ballots) {
      this.proposal = proposal;
      this.batch = batch;
      this.ballots = ballots;
    }

    long getByteCount() {
      return (long) PROPOSAL_OVERHEAD_BYTES + proposal.byteCount() + ballots.getByteCount();
    }
  }

  /** The records that the lists retain of one block. They count while an earlier batch is held. */
  private record BlockCharge(long height, long byteCount) {}

  private record Served(long number, long removalMs) {}

  private final BallotTracker tracker = new BallotTracker();
  private final Map<Long, Item> itemsByNumber = new HashMap<>();
  private final Map<Long, Item> decidedItemsByIndex = new HashMap<>();
  private final NavigableMap<Long, Batch> batchesByHeight = new TreeMap<>();
  private final Deque<BlockCharge> charges = new ArrayDeque<>();
  private final Queue<Served> served =
      new PriorityQueue<>(Comparator.comparingLong(Served::removalMs));
  private long lastHeight;
  private long lastTimeMs;
  private long byteCount;

  /** Returns whether the next block matters even if it opens no subscribed proposal. */
  synchronized boolean isTracking() {
    return !tracker.isEmpty();
  }

  /**
   * Takes final blocks of rules version 4 in chain order. After a missing one, the open proposals
   * keep the ballots that they have.
   */
  synchronized void addBlock(Block block, Snapshot snapshot, List<Entry> entries, Demand demand) {
    BlockHeader header = block.header();
    if (header.height() != lastHeight + 1 && !tracker.isEmpty()) {
      itemsByNumber.forEach(this::endTracking);
    }
    if (!tracker.isEmpty()) {
      BallotTracker.Growth growth = tracker.addBlock(header, snapshot, block.getEncodedBody());
      var charge =
          new BlockCharge(header.height(), BLOCK_OVERHEAD_BYTES + growth.recordByteCount());
      charges.addLast(charge);
      byteCount += charge.byteCount + growth.listByteCount();
    }
    lastHeight = header.height();
    lastTimeMs = header.timestampMs();
    if (!demand.subscribedPositions.isEmpty()) {
      addBatch(block, snapshot, demand.subscribedPositions);
    }
    for (int offset = 0; offset < entries.size(); offset++) {
      if (entries.get(offset).content() instanceof Entry.Decision decision) {
        applyDecision(entries.get(offset), decision);
        if (!demand.awaitedEntries.get(offset)) {
          scheduleRemoval(decision, true);
        }
      }
    }
    removeUnusedProposals(header.timestampMs());
  }

  private void addBatch(Block block, Snapshot snapshot, BitSet positions) {
    List<SignedProposal> proposals = block.listProposals();
    Batch batch = new Batch(block, proposals, positions);
    batchesByHeight.put(lastHeight, batch);
    byteCount += batch.getByteCount();
    long firstNumber = block.header().extension().orElseThrow().firstProposalNumber();
    for (long number : batch.numbers) {
      SignedProposal proposal = proposals.get((int) (number - firstNumber));
      BallotList ballots =
          tracker.trackNumber(number, proposal.proposal().deadlineMs(), snapshot.nodeCount());
      Item item = new Item(proposal, batch, ballots);
      itemsByNumber.put(number, item);
      byteCount += item.getByteCount();
    }
  }

  private void applyDecision(Entry entry, Entry.Decision decision) {
    long number = getNumber(decision);
    Item item = itemsByNumber.get(number);
    if (item != null && item.endHeight >= lastHeight) {
      endTracking(number, item);
      item.decision = entry;
      decidedItemsByIndex.put(entry.index(), item);
    }
  }

  private static long getNumber(Entry.Decision decision) {
    return decision.count().orElseThrow().proposalNumber();
  }

  private void endTracking(long number, Item item) {
    tracker.untrackNumber(number);
    item.endHeight = Math.min(item.endHeight, lastHeight);
  }

  /** {@code timeMs} is that of the latest block. */
  synchronized void removeUnusedProposals(long timeMs) {
    lastTimeMs = timeMs;
    while (!served.isEmpty() && timeMs > served.element().removalMs) {
      removeProposal(served.remove().number);
    }
    for (releaseCharges(); !batchesByHeight.isEmpty(); releaseCharges()) {
      Batch oldest = batchesByHeight.firstEntry().getValue();
      if (byteCount <= MAX_BYTE_COUNT && timeMs - oldest.header.timestampMs() <= MAX_AGE_MS) {
        return;
      }
      for (long number : oldest.numbers) {
        removeProposal(number);
      }
    }
  }

  private void removeProposal(long number) {
    Item item = itemsByNumber.remove(number);
    if (item == null) {
      return;
    }
    tracker.untrackNumber(number);
    if (item.decision != null) {
      decidedItemsByIndex.remove(item.decision.index());
    }
    byteCount -= item.getByteCount();
    if (--item.batch.heldCount == 0) {
      batchesByHeight.remove(item.batch.header.height());
      byteCount -= item.batch.getByteCount();
    }
  }

  private void releaseCharges() {
    long openingHeight = batchesByHeight.isEmpty() ? Long.MAX_VALUE : batchesByHeight.firstKey();
    while (!charges.isEmpty() && charges.getFirst().height <= openingHeight) {
      byteCount -= charges.removeFirst().byteCount;
    }
  }

  /** Notes that the receipt of {@code decision} has been built. */
  synchronized void markServed(Entry.Decision decision) {
    scheduleRemoval(decision, false);
  }

  /** A client that only watched asks for a deferred receipt after its other node has timed out. */
  private void scheduleRemoval(Entry.Decision decision, boolean isOnlyWatched) {
    long number = getNumber(decision);
    Item item = itemsByNumber.get(number);
    if (item != null && !item.isServed) {
      item.isServed = true;
      boolean isDeferred = ReceiptPriority.isDeferred(lastTimeMs - item.batch.header.timestampMs());
      long timeoutMs =
          isOnlyWatched && isDeferred ? ReceiptPriority.DEFERRED_RECEIPT_TIMEOUT_MS : 0;
      served.add(new Served(number, lastTimeMs + timeoutMs + SERVED_RETENTION_MS));
    }
  }

  synchronized @Nullable Prepared findProposal(long number) {
    return describeItem(itemsByNumber.get(number));
  }

  /** Returns a proposal only if it has all ballots that the entry at {@code ledgerIndex} counts. */
  synchronized @Nullable Prepared findDecided(long ledgerIndex) {
    return describeItem(decidedItemsByIndex.get(ledgerIndex));
  }

  private @Nullable Prepared describeItem(@Nullable Item item) {
    return item == null
        ? null
        : new Prepared(
            item.proposal,
            item.batch.header,
            item.ballots.createSnapshot(),
            Math.min(item.endHeight, lastHeight),
            item.decision);
  }

  synchronized @Nullable MerkleTree findBatchTree(long openingHeight) {
    Batch batch = batchesByHeight.get(openingHeight);
    return batch == null ? null : batch.tree;
  }

  synchronized long getByteCount() {
    return byteCount;
  }
}
