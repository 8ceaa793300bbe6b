package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleNodeSource;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryPrefix;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.table.MerkleNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Locates entries, batches and Merkle nodes for one request. Not thread-safe. */
final class EntryReader implements MerkleNodeSource {
  private final DiskLedgerStore store;
  private final Manifest firstManifest;
  private @Nullable ArchivedBlock entryBlock;
  private EntryPrefix entryPrefix = EntryPrefix.EMPTY;
  private @Nullable ArchivedBlock openingBlock;
  private RecordIndex.@Nullable Opening page;

  EntryReader(DiskLedgerStore store) {
    this.store = store;
    firstManifest = store.getManifest();
  }

  ArchivedBlock getBlock(long height) {
    return store.findArchivedBlock(height).orElseThrow(() -> createReadError(height));
  }

  private HistoryUnavailableException createReadError(long height) {
    return store.getManifest().holdsBlock(height)
        ? store.getBlocks().createReadError(height)
        : createMissingBlockError(height);
  }

  static HistoryUnavailableException createMissingBlockError(long height) {
    return new HistoryUnavailableException(
        "block " + height + " is not held by this node, or is damaged");
  }

  ArchivedBlock getBlockOfEntry(long ledgerIndex) {
    if (entryBlock == null || !entryBlock.containsEntry(ledgerIndex)) {
      entryBlock =
          store
              .getBlocks()
              .findRecentByEntry(ledgerIndex)
              .orElseGet(() -> loadBlockOfEntry(ledgerIndex));
    }
    return entryBlock;
  }

  private long searchHeightOfEntry(long ledgerIndex) {
    checkHeld(store.getManifest(), ledgerIndex, ledgerIndex + 1);
    long[] height = {0};
    store
        .getIndex()
        .scanState(
            IndexKeys.forEntries(ledgerIndex + 1),
            IndexKeys.forEntries(Long.MAX_VALUE),
            (_, value) -> {
              height[0] = new EntriesRow(value).getHeight();
              return false;
            });
    return height[0];
  }

  /**
   * Prepares the reads of an entry and of its low siblings, for a caller that expects to need no
   * later entry of its block, which is at {@code height}.
   */
  void loadEntryPrefix(long ledgerIndex, long height) {
    if (store.getDecisions().findItem(ledgerIndex) == null
        && store.getManifest().holdsBlock(height)
        && store.getBlocks().findRecent(height).isEmpty()) {
      byte[] record = store.getBlocks().readRecord(height);
      if (record == null) {
        throw createReadError(height);
      }
      long lastSiblingIndex = ledgerIndex | ((1L << BlockIndexer.MIN_STORED_LEVEL) - 1);
      entryPrefix = ArchivedBlock.readEntryPrefix(record, lastSiblingIndex + 1);
    }
  }

  private boolean isLoaded(long ledgerIndex) {
    return entryPrefix.containsEntry(ledgerIndex)
        || (entryBlock != null && entryBlock.containsEntry(ledgerIndex));
  }

  private ArchivedBlock loadBlockOfEntry(long ledgerIndex) {
    ArchivedBlock archived = getBlock(searchHeightOfEntry(ledgerIndex));
    if (!archived.containsEntry(ledgerIndex)) {
      throw new HistoryUnavailableException("entry " + ledgerIndex + " is not held by this node");
    }
    return archived;
  }

  /**
   * Throws unless the entries have been held ever since this reader was created, so that a lookup
   * in between cannot have missed one. A backfill adds entries, and pruning removes them.
   */
  void checkHeld(long fromIndex, long toIndex) {
    checkHeld(firstManifest, fromIndex, toIndex);
    checkHeld(store.getManifest(), fromIndex, toIndex);
  }

  private static void checkHeld(Manifest manifest, long fromIndex, long toIndex) {
    if (!manifest.holdsEntries(fromIndex, toIndex)) {
      throw new HistoryUnavailableException(
          "this node holds the entries from "
              + manifest.getLastMissing().ledgerSize()
              + " on, but not all from "
              + fromIndex);
    }
  }

  /**
   * Returns the first entry at or after {@code timeMs}, or {@code ledgerSize}. Times never fall.
   */
  long findFirstIndexAt(long timeMs, long ledgerSize) {
    long heldIndex = Math.min(ledgerSize, store.getManifest().getLastMissing().ledgerSize());
    long index = findFirstIndexAt(timeMs, heldIndex, ledgerSize);
    if (index == heldIndex) {
      checkHeld(0, ledgerSize);
    }
    return index;
  }

  /** Searches the held entries in [{@code fromIndex}, {@code endIndex}). */
  long findFirstIndexAt(long timeMs, long fromIndex, long endIndex) {
    long lowIndex = fromIndex;
    long highIndex = endIndex;
    while (lowIndex < highIndex) {
      ArchivedBlock archived = getBlockOfEntry((lowIndex + highIndex) >>> 1);
      if (archived.header().timestampMs() < timeMs) {
        lowIndex = archived.header().ledgerSize();
      } else {
        highIndex = archived.getFirstIndex();
      }
    }
    return Math.min(lowIndex, endIndex);
  }

  Entry getEntry(long ledgerIndex) {
    return entryPrefix.containsEntry(ledgerIndex)
        ? entryPrefix.getEntry(ledgerIndex)
        : getBlockOfEntry(ledgerIndex).getEntry(ledgerIndex);
  }

  private long loadHeightOfEntry(long ledgerIndex) {
    return entryPrefix.containsEntry(ledgerIndex)
        ? entryPrefix.height()
        : getBlockOfEntry(ledgerIndex).height();
  }

  /**
   * Caches the part of an entry's inclusion path that the index lacks, if its block is at hand. The
   * block leaves its cache before a page of scattered entries is proved.
   */
  void cacheLowSiblings(long ledgerIndex) {
    for (int level = 0; level < BlockIndexer.MIN_STORED_LEVEL; level++) {
      long sibling = ledgerIndex >>> level ^ 1;
      if (isLoaded(sibling << level) && isLoaded(((sibling + 1) << level) - 1)) {
        var _ = getNode(level, sibling);
      }
    }
  }

  EntryDetails getDetails(long ledgerIndex) {
    return getDetails(ledgerIndex, false);
  }

  /** {@code isScattered} is whether the caller expects to need no other proposal of the batch. */
  EntryDetails getDetails(long ledgerIndex, boolean isScattered) {
    DecisionCache.Item cached = store.getDecisions().findItem(ledgerIndex);
    if (cached != null && store.getManifest().holdsEntries(ledgerIndex, ledgerIndex + 1)) {
      return cached.details();
    }
    long height = loadHeightOfEntry(ledgerIndex);
    EntryDetails details = loadDetails(getEntry(ledgerIndex), isScattered);
    store.getDecisions().offerEntry(height, details);
    return details;
  }

  private EntryDetails loadDetails(Entry entry, boolean isScattered) {
    return switch (entry.content()) {
      case Entry.Decision decision ->
          new EntryDetails(
              entry, Optional.of(getProposal(decision, isScattered)), Optional.empty());
      case Entry.Offense _, Entry.Conflict _ ->
          new EntryDetails(
              entry,
              Optional.empty(),
              getBlockOfEntry(entry.index()).findEvidence(entry.findEvidenceHash().orElseThrow()));
      case Entry.EpochChange _ -> new EntryDetails(entry, Optional.empty(), Optional.empty());
    };
  }

  private SignedProposal getProposal(Entry.Decision decision, boolean isScattered) {
    if (decision.count().isEmpty()) {
      return getOpeningBlock(decision.openingHash()).getProposal(decision.position());
    }
    long number = decision.count().get().proposalNumber();
    if (page == null || page.firstNumber() != number - decision.position()) {
      page = store.getOpening(number);
    }
    return isScattered
        ? store.getDecodedBlocks().readProposal(page.height(), decision.position())
        : store.getDecodedBlocks().getBatch(page.height()).proposals().get(decision.position());
  }

  /** Throws {@link IllegalArgumentException} unless {@code head} has a root of this ledger. */
  void checkHead(Head head) {
    Optional<Head> latest = store.findLatestHead();
    if (!latest.equals(Optional.of(head))) {
      BlockHeader header = head.header();
      long ledgerSize = latest.map(found -> found.header().ledgerSize()).orElse(0L);
      checkArgument(
          header.ledgerSize() <= ledgerSize,
          "ledger_size must be <= %s, got %s",
          ledgerSize,
          header.ledgerSize());
      checkArgument(
          computeRoot(header.ledgerSize()).equals(header.ledgerRoot()),
          "the head's ledger_root is not that of this ledger");
    }
  }

  ArchivedBlock getOpeningBlock(Digest openingHash) {
    if (openingBlock == null || !openingBlock.block().hash().equals(openingHash)) {
      openingBlock = findOpeningBlock(openingHash);
    }
    return openingBlock;
  }

  private ArchivedBlock findOpeningBlock(Digest openingHash) {
    Optional<RecentBatchIndex.BatchBlocks> recent = store.getRecentBatches().find(openingHash);
    if (recent.isPresent()) {
      return getBlock(recent.get().opening.height());
    }
    BitSet positions = new BitSet();
    positions.set(0);
    List<ArchivedBlock> found = new ArrayList<>();
    BallotIndex.scanOwnRows(
        store.getIndex(),
        AddedBallots.forPositions(openingHash, positions),
        0,
        store.getManifest().tip().height() + 1,
        height -> {
          ArchivedBlock archived = getBlock(height);
          return !(archived.block().hash().equals(openingHash) && found.add(archived));
        });
    if (found.isEmpty()) {
      throw new HistoryUnavailableException(
          "the block that opened batch " + openingHash + " is not held by this node");
    }
    return found.getFirst();
  }

  @Override
  public Digest getNode(int level, long index) {
    Digest cached = store.getMerkleNodes().find(level, index);
    if (cached != null) {
      return cached;
    }
    Digest hash = loadNode(level, index);
    store.getMerkleNodes().putAll(List.of(new MerkleNode(level, index, hash)));
    return hash;
  }

  private Digest loadNode(int level, long index) {
    // The index also holds the low nodes on the edge of missing history.
    if (level >= BlockIndexer.MIN_STORED_LEVEL
        || !store.getManifest().holdsEntries(index << level, (index + 1) << level)) {
      byte[] stored = store.getIndex().getState(IndexKeys.forMerkleNode(level, index));
      if (stored != null) {
        return Digest.fromBytes(stored);
      }
      if (level >= BlockIndexer.MIN_STORED_LEVEL) {
        throw new HistoryUnavailableException(
            "the entries from " + (index << level) + " on are not held by this node");
      }
    }
    return level == 0
        ? getEntry(index).computeHash()
        : MerkleHashes.hashChildren(
            getNode(level - 1, 2 * index), getNode(level - 1, 2 * index + 1));
  }
}
