package coop.cirrane.node.storage;

import com.google.common.collect.Lists;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.receipt.NumberSet;
import coop.cirrane.core.receipt.RecordedBlock;
import coop.cirrane.ledger.archive.ArchivedBlock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the receipts of subscribed proposals need of each block since their opening: the
 * proposals, their batch trees, and the records with their ballots. So a receipt reads no block
 * from the disk, however late its ballots are, and the memory follows this node's own clients.
 * Beyond the limits the oldest blocks go, and a {@link SelectionPass} reads them from the disk.
 * Thread-safe. See journal/receipt-cost.md.
 */
final class PreparedBlocks {
  /** Holds 15 s for a fifth of the peak under delayed votes. */
  static final long MAX_BYTE_COUNT = 64 << 20;

  /** A decided proposal's blocks stay for this long, since it can have several subscribers. */
  private static final long DECIDED_RETENTION_MS = 2_000;

  /** A proposal that awaits manual votes is not followed for days. */
  private static final long MAX_AGE_MS = 120_000;

  private static final int BLOCK_OVERHEAD_BYTES = 1_000;
  private static final int PROPOSAL_OVERHEAD_BYTES = 400;
  private static final int TREE_BYTES_PER_LEAF = 112;

  /** The subscribed proposals that one block opened. */
  static final class Batch {
    final BlockHeader header;
    final MerkleTree tree;
    private final Map<Integer, SignedProposal> proposalsByPosition = new HashMap<>();
    private final BitSet unservedPositions;
    private int openCount;
    private long lastDecisionMs;

    private Batch(Block block, BitSet positions) {
      header = block.header();
      List<SignedProposal> proposals = block.listProposals();
      tree = new MerkleTree(Lists.transform(proposals, SignedProposal::id));
      positions.stream()
          .forEach(position -> proposalsByPosition.put(position, proposals.get(position)));
      openCount = proposalsByPosition.size();
      unservedPositions = (BitSet) positions.clone();
    }

    private synchronized void markServed(int position) {
      unservedPositions.clear(position);
    }

    private synchronized boolean hasUnservedProposal() {
      return !unservedPositions.isEmpty();
    }

    @Nullable SignedProposal findProposal(int position) {
      return proposalsByPosition.get(position);
    }

    private long getFirstNumber() {
      return header.extension().orElseThrow().firstProposalNumber();
    }

    private long estimateByteCount() {
      return (long) TREE_BYTES_PER_LEAF * header.batchSize()
          + proposalsByPosition.values().stream()
              .mapToLong(signed -> PROPOSAL_OVERHEAD_BYTES + signed.byteCount())
              .sum();
    }
  }

  private record Item(RecordedBlock records, @Nullable Batch batch, long byteCount) {}

  private final NavigableMap<Long, Item> itemsByHeight = new ConcurrentSkipListMap<>();
  private final Map<Long, Batch> batchesByFirstNumber = new ConcurrentHashMap<>();

  /** The numbers of the batches' open proposals. This and the next field are guarded by this. */
  private final SortedMap<Long, Long> marksByWordIndex = new TreeMap<>();

  private long byteCount;

  /**
   * Takes final blocks of rules version 4 in chain order. It may miss any.
   *
   * @param subscribedPositions among the block's proposals
   */
  synchronized void addBlock(
      Block block, Snapshot snapshot, List<Entry> entries, BitSet subscribedPositions) {
    BlockHeader header = block.header();
    Batch batch = subscribedPositions.isEmpty() ? null : new Batch(block, subscribedPositions);
    if (batch == null && marksByWordIndex.isEmpty()) {
      return;
    }
    var records =
        new RecordedBlock(
            header, snapshot, ArchivedBlock.listRecords(block), NumberSet.of(marksByWordIndex));
    var item =
        new Item(
            records,
            batch,
            BLOCK_OVERHEAD_BYTES
                + records.getByteCount()
                + (batch == null ? 0 : batch.estimateByteCount()));
    itemsByHeight.put(header.height(), item);
    byteCount += item.byteCount;
    if (batch != null) {
      batchesByFirstNumber.put(batch.getFirstNumber(), batch);
      subscribedPositions.stream()
          .forEach(position -> addNumber(batch.getFirstNumber() + position));
    }
    for (Entry entry : entries) {
      if (entry.content() instanceof Entry.Decision decision) {
        applyDecision(decision, header.timestampMs());
      }
    }
    removeUnusedBlocks(header.timestampMs());
  }

  private void applyDecision(Entry.Decision decision, long timeMs) {
    long number = decision.count().orElseThrow().proposalNumber();
    Batch batch = batchesByFirstNumber.get(number - decision.position());
    if (batch != null && batch.findProposal(decision.position()) != null) {
      removeNumber(number);
      batch.openCount--;
      batch.lastDecisionMs = timeMs;
    }
  }

  private void addNumber(long number) {
    marksByWordIndex.merge(
        ChoiceWords.getWordIndex(number), ChoiceWords.getMark(number), Long::sum);
  }

  private void removeNumber(long number) {
    marksByWordIndex.computeIfPresent(
        ChoiceWords.getWordIndex(number),
        (_, marks) -> {
          long remaining = marks & ~ChoiceWords.getMark(number);
          return remaining == 0 ? null : remaining;
        });
  }

  /** {@code timeMs} is that of the latest block. */
  synchronized void removeUnusedBlocks(long timeMs) {
    for (Iterator<Item> oldest = itemsByHeight.values().iterator(); oldest.hasNext(); ) {
      Item item = oldest.next();
      Batch batch = item.batch;
      if (batch != null) {
        if (byteCount <= MAX_BYTE_COUNT
            && timeMs - batch.header.timestampMs() <= MAX_AGE_MS
            && (batch.openCount > 0
                || batch.hasUnservedProposal()
                || timeMs - batch.lastDecisionMs <= DECIDED_RETENTION_MS)) {
          return;
        }
        batchesByFirstNumber.remove(batch.getFirstNumber());
        batch
            .proposalsByPosition
            .keySet()
            .forEach(position -> removeNumber(batch.getFirstNumber() + position));
      }
      oldest.remove();
      byteCount -= item.byteCount;
    }
  }

  /** Notes that the receipt of {@code decision} no longer needs the blocks. */
  void markServed(Entry.Decision decision) {
    Batch batch =
        batchesByFirstNumber.get(
            decision.count().orElseThrow().proposalNumber() - decision.position());
    if (batch != null) {
      batch.markServed(decision.position());
    }
  }

  @Nullable Batch findBatch(long openingHeight) {
    Item item = itemsByHeight.get(openingHeight);
    return item == null ? null : item.batch;
  }

  /**
   * Returns a block with all its ballots on the proposals of {@code batch} that were open before
   * it.
   */
  @Nullable RecordedBlock findRecords(long height, Batch batch) {
    Item item = itemsByHeight.get(height);
    // A block that was added after the batch's removal lacks those ballots.
    return item == null || !batchesByFirstNumber.containsKey(batch.getFirstNumber())
        ? null
        : item.records;
  }

  synchronized long getByteCount() {
    return byteCount;
  }
}
