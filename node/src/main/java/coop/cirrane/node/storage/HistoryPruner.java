package coop.cirrane.node.storage;

import com.google.common.collect.Lists;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.ledger.VoteArchive;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.node.storage.Manifest.Position;
import coop.cirrane.node.storage.database.RocksDatabase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes old segment files and their index rows. A block is deleted only after other nodes with
 * more than a third of the weight, and so at least one honest node, have confirmed that they hold
 * it and have no retention period. Two pruning nodes therefore never rely on each other.
 */
final class HistoryPruner {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryPruner.class);
  private static final int MAX_ROWS_PER_WRITE = 1_024;

  /** A compaction rewrites the whole index, so it waits until it frees one part in this many. */
  private static final int MAX_HELD_ENTRIES_PER_PRUNED_ENTRY = 16;

  private final LedgerStorage storage;
  private final HistoryHolders holders;
  private long compactedLedgerSize;

  HistoryPruner(LedgerStorage storage, HistoryHolders holders) {
    this.storage = storage;
    this.holders = holders;
  }

  /** Prunes the whole files whose blocks have a time before {@code cutoffMs}. */
  void pruneBefore(long cutoffMs) throws IOException {
    long oldHeight = findLastOldHeight(cutoffMs, Long.MAX_VALUE);
    if (oldHeight > 0) {
      long confirmedHeight =
          holders.confirmBlocks(storage.getStore().getManifest().pruned().height() + 1, oldHeight);
      long height = findLastOldHeight(cutoffMs, confirmedHeight);
      if (height > 0) {
        moveEdge(height);
      } else {
        LOG.warn(
            "Retention waits: other nodes with over a third of the weight confirm the blocks up to {} only",
            confirmedHeight);
      }
    }
    deletePrunedData();
  }

  /** Returns the last height of the newest file that may be pruned, or 0. */
  private long findLastOldHeight(long cutoffMs, long maxHeight) {
    DiskLedgerStore store = storage.getStore();
    Manifest manifest = store.getManifest();
    long lastHeight = 0;
    Position dependent = manifest.pruned();
    for (long nextHeight :
        storage.getLog().listFirstHeights().tailSet(manifest.pruned().height() + 1, false)) {
      long height = nextHeight - 1;
      dependent = findLastDependentBlock(height, dependent.ledgerSize());
      if (height > maxHeight
          || height >= store.getOldestReferencedHeight()
          || store
              .findArchivedBlock(Math.max(height, dependent.height()))
              .filter(archived -> archived.header().timestampMs() < cutoffMs)
              .isEmpty()) {
        break;
      }
      lastHeight = height;
    }
    return lastHeight;
  }

  /**
   * Returns the last block whose entries may refer to the blocks up to {@code height}, and are thus
   * pruned with them. The search starts at the ledger size {@code fromSize}.
   */
  private Position findLastDependentBlock(long height, long fromSize) {
    DiskLedgerStore store = storage.getStore();
    Position[] last = {new Position(height, fromSize)};
    store
        .getIndex()
        .scanState(
            IndexKeys.forEntries(fromSize),
            IndexKeys.forEntries(store.getManifest().getContiguous().ledgerSize() + 1),
            (key, value) -> {
              EntriesRow row = new EntriesRow(value);
              last[0] = new Position(row.getHeight(), IndexKeys.readLastLong(key));
              return row.getHeight() < height || row.getOldestReferencedHeight() <= height;
            });
    return last[0];
  }

  /**
   * Durably marks the blocks up to {@code height} as pruned, with the entries that refer to them.
   */
  private void moveEdge(long height) {
    DiskLedgerStore store = storage.getStore();
    long ledgerSize =
        findLastDependentBlock(height, store.getManifest().pruned().ledgerSize()).ledgerSize();
    EntryReader reader = new EntryReader(store);
    List<StateChange> rows = new ArrayList<>();
    rows.add(
        new StateChange.DeleteRange(IndexKeys.forEntries(0), IndexKeys.forEntries(ledgerSize)));
    for (int level = 0; ledgerSize >>> level > 0; level++) {
      // The last complete node of a level stays if later proofs have it as a left sibling.
      long nodeCount = ledgerSize >>> level;
      rows.add(
          new StateChange.DeleteRange(
              IndexKeys.forMerkleNode(level, 0), IndexKeys.forMerkleNode(level, nodeCount & ~1L)));
      if (nodeCount % 2 == 1) {
        rows.add(
            BlockIndexer.createRow(
                new MerkleNode(level, nodeCount - 1, reader.getNode(level, nodeCount - 1))));
      }
    }
    Optional<BlockHeader> lastPruned = store.findArchivedBlock(height).map(ArchivedBlock::header);
    lastPruned.ifPresent(header -> rows.addAll(RecordIndex.listDeletions(header)));
    lastPruned.ifPresent(
        header -> new VoteArchive(store).deleteNullificationsBefore(header.epochView()));
    store.writeIndex(rows, current -> current.withPruned(new Position(height, ledgerSize)));
    storage.getDatabase().flush(true);
    LOG.info("Pruning the blocks up to {} and the entries before {}", height, ledgerSize);
  }

  /** Deletes each file after its rows, so that a later call finishes an interrupted one. */
  private void deletePrunedData() throws IOException {
    Position edge = storage.getStore().getManifest().pruned();
    NavigableSet<Long> firstHeights =
        storage.getLog().listFirstHeights().headSet(edge.height(), true);
    if (firstHeights.isEmpty()) {
      return;
    }
    deletePostings(edge.ledgerSize() / EntryTags.CHUNK_ENTRY_COUNT);
    for (long firstHeight : firstHeights) {
      long endHeight =
          Objects.requireNonNullElse(firstHeights.higher(firstHeight), edge.height() + 1);
      for (long height = firstHeight; height < endHeight; height++) {
        storage.getStore().getBlocks().readFromDisk(height).ifPresent(this::deleteRows);
      }
      storage.getDatabase().flush(true);
      storage.getLog().deleteFiles(firstHeight, endHeight);
    }
    long heldEntryCount =
        storage.getStore().getManifest().getContiguous().ledgerSize() - edge.ledgerSize();
    if (MAX_HELD_ENTRIES_PER_PRUNED_ENTRY * (edge.ledgerSize() - compactedLedgerSize)
        >= heldEntryCount) {
      storage.getRocksDatabase().compact(RocksDatabase.Table.INDEX);
      compactedLedgerSize = edge.ledgerSize();
    }
  }

  private void deleteRows(ArchivedBlock archived) {
    List<byte[]> keys =
        ArchivedBlock.hasBodyOfParts(archived.block())
            ? new ArrayList<>()
            : BallotIndex.listKeys(archived.block());
    for (Entry entry : archived.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        keys.add(IndexKeys.forProposal(decision.proposalId()));
      }
    }
    deleteKeys(keys);
  }

  private void deletePostings(long endChunk) {
    List<byte[]> keys = new ArrayList<>();
    byte[] fromKey = IndexKeys.forPosting(0, 0);
    do {
      keys.clear();
      storage
          .getStore()
          .getIndex()
          .scanState(
              fromKey,
              IndexKeys.forPosting(-1, -1),
              (key, _) -> {
                if (IndexKeys.readLastLong(key) < endChunk) {
                  keys.add(key);
                }
                return keys.size() < MAX_ROWS_PER_WRITE;
              });
      deleteKeys(keys);
      fromKey = keys.isEmpty() ? fromKey : keys.getLast();
    } while (keys.size() == MAX_ROWS_PER_WRITE);
  }

  /** Flushes early, so that the replica thread never finds the write buffer full. */
  private void deleteKeys(List<byte[]> keys) {
    storage.getDatabase().write(List.of(), Lists.transform(keys, StateChange.Delete::new));
    storage.getDatabase().flushIfLarge();
  }
}
