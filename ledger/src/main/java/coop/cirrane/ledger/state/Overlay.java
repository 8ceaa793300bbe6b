package coop.cirrane.ledger.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.KeyVersion;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one block changes, above those of its parent. It is written only while the block
 * executes. Once the block is final, reads go straight to the store.
 */
public final class Overlay implements StateReader {
  /** Marks a deletion. No committed row is empty. */
  static final byte[] DELETED = new byte[0];

  private final StateContext context;
  private final long height;
  private final Epoch epoch;
  private @Nullable Overlay parent;
  private Digest parentHash = Digest.ZERO;
  private NavigableMap<byte[], byte[]> rows = createRowMap();
  private Set<OpenedId> openedIds = new LinkedHashSet<>();
  private Map<Digest, KeyVersion> versionsByKeyHash = new HashMap<>();
  private int insertedRowCount;

  public Overlay(StateContext context, long height, Epoch epoch, @Nullable Overlay parent) {
    this.context = context;
    this.height = height;
    this.epoch = epoch;
    this.parent = parent;
  }

  public static boolean isDeleted(byte[] value) {
    return value.length == 0;
  }

  public static NavigableMap<byte[], byte[]> createRowMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  /** Writes a row that does not exist yet. */
  public void insertRow(byte[] key, byte[] value) {
    insertedRowCount++;
    rows.put(key, value);
  }

  public void updateRow(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  public void deleteRow(byte[] key) {
    rows.put(key, DELETED);
  }

  /** Returns false if this block already opens the proposal. */
  public boolean addOpenedId(OpenedId id) {
    return openedIds.add(id);
  }

  /** Returns the proposals that this block opens for the first time, in order. */
  public Collection<OpenedId> getOpenedIds() {
    return openedIds;
  }

  /** Must accompany every write of a value row. */
  public void putVersion(Digest keyHash, KeyVersion version) {
    versionsByKeyHash.put(keyHash, version);
  }

  /** Returns the version in the value row {@code key}, whose hash is {@code keyHash}. */
  public KeyVersion getVersion(byte[] key, Digest keyHash) {
    for (Overlay layer = this; layer.isPending(); layer = layer.getParent()) {
      KeyVersion version = layer.versionsByKeyHash.get(keyHash);
      if (version != null) {
        return version;
      }
    }
    KeyVersion cached = context.versionCache.findVersion(keyHash);
    if (cached != null) {
      return cached;
    }
    byte[] row = context.table.getState(key);
    return row == null ? KeyVersion.UNSET : KeyValue.readVersion(row);
  }

  public void setParentHash(Digest hash) {
    parentHash = hash;
  }

  public NavigableMap<byte[], byte[]> getRows() {
    return rows;
  }

  int getInsertedRowCount() {
    return insertedRowCount;
  }

  /** Updates the indexes of the finalized state, and drops everything that the store now holds. */
  public void release(long timestampMs) {
    context.openedIndex.addBlock(openedIds, timestampMs);
    versionsByKeyHash.forEach(context.versionCache::putVersion);
    versionsByKeyHash = Map.of();
    parent = null;

    rows = createRowMap();
    openedIds = Set.of();
  }

  /** Returns whether this overlay's block is {@code finalizedHash} or descends from it. */
  public boolean descendsFrom(Digest ownHash, Digest finalizedHash) {
    Digest hash = ownHash;
    for (Overlay layer = this; layer.isPending(); layer = layer.getParent()) {
      hash = layer.parentHash;
    }
    return hash.equals(finalizedHash);
  }

  @Override
  public byte @Nullable [] getState(byte[] key) {
    for (Overlay layer = this; layer.isPending(); layer = layer.getParent()) {
      byte[] value = layer.rows.get(key);
      if (value != null) {
        return isDeleted(value) ? null : value;
      }
    }
    return context.table.getState(key);
  }

  @Override
  public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    List<RowMerger> mergers = new ArrayList<>();
    BiPredicate<byte[], byte[]> lowestVisitor = visitor;
    for (Overlay layer = this; layer.isPending(); layer = layer.getParent()) {
      RowMerger merger = new RowMerger(layer.rows.subMap(fromKey, toKey), lowestVisitor);
      mergers.add(merger);
      lowestVisitor = merger;
    }
    context.table.scanState(fromKey, toKey, lowestVisitor);
    mergers.reversed().forEach(merger -> merger.visitRowsBefore(toKey));
  }

  /** Requires that the proposal's deadline is not before this state's time. */
  boolean hasOpened(OpenedId id) {
    for (Overlay layer = this; layer.isPending(); layer = layer.getParent()) {
      if (layer.openedIds.contains(id)) {
        return true;
      }
    }
    return context.openedIndex.containsId(id);
  }

  /** Requires that this block or an ancestor belongs to the epoch. */
  public Epoch getEpoch(long epochNumber) {
    for (Overlay layer = this; layer.isPending(); layer = layer.getParent()) {
      if (layer.epoch.number() == epochNumber) {
        return layer.epoch;
      }
    }
    return context.epochs.getEpoch(epochNumber);
  }

  private boolean isPending() {
    return height > context.finalizedHeight;
  }

  private Overlay getParent() {
    return requireNonNull(parent);
  }

  /** Merges one overlay's rows into the ordered rows of the layers below it. */
  private static final class RowMerger implements BiPredicate<byte[], byte[]> {
    private final Iterator<Map.Entry<byte[], byte[]>> rows;
    private final BiPredicate<byte[], byte[]> visitor;
    private Map.@Nullable Entry<byte[], byte[]> nextRow;
    private boolean isActive = true;

    RowMerger(Map<byte[], byte[]> rows, BiPredicate<byte[], byte[]> visitor) {
      this.rows = rows.entrySet().iterator();
      this.visitor = visitor;
      nextRow = Iterators.getNext(this.rows, null);
    }

    @Override
    public boolean test(byte[] key, byte[] value) {
      visitRowsBefore(key);
      if (nextRow != null && Arrays.equals(nextRow.getKey(), key)) {
        visitOwnRow(nextRow);
      } else {
        visitRow(key, value);
      }
      return isActive;
    }

    void visitRowsBefore(byte[] key) {
      while (isActive && nextRow != null && Arrays.compareUnsigned(nextRow.getKey(), key) < 0) {
        visitOwnRow(nextRow);
      }
    }

    private void visitOwnRow(Map.Entry<byte[], byte[]> row) {
      visitRow(row.getKey(), row.getValue());
      nextRow = Iterators.getNext(rows, null);
    }

    private void visitRow(byte[] key, byte[] value) {
      if (isActive && !isDeleted(value)) {
        isActive = visitor.test(key, value);
      }
    }
  }
}
