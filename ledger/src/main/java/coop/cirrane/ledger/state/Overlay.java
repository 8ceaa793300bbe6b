package coop.cirrane.ledger.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.KeyVersion;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateKeys;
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
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one block changes, above those of its parent. It is written only while the block
 * executes. Once the block is final, reads go straight to the store.
 */
public final class Overlay implements StateReader {
  /** A new value, or a deletion. */
  public static final class Row {
    private static final Row DELETED = new Row(null);

    private final byte @Nullable [] value;
    private byte @Nullable [] summary;

    private Row(byte @Nullable [] value) {
      this.value = value;
    }

    /** Returns null for a deletion. */
    public byte @Nullable [] getValue() {
      return value;
    }

    /** Returns the {@link RowSummary}, or null for a deletion. */
    byte @Nullable [] getSummary() {
      if (summary == null && value != null) {
        summary = RowSummary.create(value);
      }
      return summary;
    }
  }

  private final StateContext context;
  private final long height;
  private final Epoch epoch;
  private @Nullable Overlay parent;
  private Digest parentHash = Digest.ZERO;
  private NavigableMap<byte[], Row> rows = createRowMap();
  private Set<OpenedId> openedIds = new LinkedHashSet<>();
  private Map<Digest, KeyVersion> versionsByKeyHash = new HashMap<>();
  private int insertedRowCount;

  public Overlay(StateContext context, long height, Epoch epoch, @Nullable Overlay parent) {
    this.context = context;
    this.height = height;
    this.epoch = epoch;
    this.parent = parent;
  }

  public static <V> NavigableMap<byte[], V> createRowMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  /** Writes a row that does not exist yet. */
  public void insertRow(byte[] key, byte[] value) {
    insertedRowCount++;
    rows.put(key, new Row(value));
  }

  public void updateRow(byte[] key, byte[] value) {
    rows.put(key, new Row(value));
  }

  public void deleteRow(byte[] key) {
    rows.put(key, Row.DELETED);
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
    byte[] row = context.summaryIndex.isKnownAbsent(key) ? null : context.table.getState(key);
    return row == null ? KeyVersion.UNSET : KeyValue.readVersion(row);
  }

  public void setParentHash(Digest hash) {
    parentHash = hash;
  }

  public NavigableMap<byte[], Row> getRows() {
    return rows;
  }

  int getInsertedRowCount() {
    return insertedRowCount;
  }

  /** Updates the indexes of the finalized state, and drops everything that the store now holds. */
  public void release(long timestampMs) {
    context.openedIndex.addBlock(openedIds, timestampMs);
    versionsByKeyHash.forEach(context.versionCache::putVersion);
    rows.forEach(
        (key, row) -> {
          byte[] summary = row.getSummary();
          if (summary == null) {
            context.summaryIndex.removeRow(key);
          } else {
            context.summaryIndex.putRow(key, summary);
          }
        });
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
      Row row = layer.rows.get(key);
      if (row != null) {
        return row.value;
      }
    }
    return context.table.getState(key);
  }

  @Override
  public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    scanLayers(
        fromKey,
        toKey,
        Row::getValue,
        lowest -> context.table.scanState(fromKey, toKey, lowest),
        visitor);
  }

  /**
   * Like {@link EngineKeys#listKeys}, for hashed rows. It reads the store only beyond the {@link
   * SummaryIndex}, so only the thread of the state machine may call it.
   */
  public List<byte[]> listKeys(byte[] fromKey, byte[] toKey, int maxCount) {
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0 || !context.summaryIndex.coversKey(toKey)) {
      return EngineKeys.listKeys(this, fromKey, toKey, maxCount);
    }
    List<byte[]> keys = new ArrayList<>();
    scanLayers(
        fromKey,
        toKey,
        Row::getValue,
        lowest ->
            context.summaryIndex.scanSummaries(
                fromKey,
                (key, summary) ->
                    Arrays.compareUnsigned(key, toKey) < 0 && lowest.test(key, summary)),
        (key, _) -> keys.add(key) && keys.size() < maxCount);
    return keys;
  }

  /**
   * Like {@link #scanState} to the end of the hashed rows, with each value's {@link RowSummary}.
   */
  void scanSummaries(byte[] fromKey, BiPredicate<byte[], byte[]> visitor) {
    scanLayers(
        fromKey,
        StateKeys.forCommittedEnd(),
        Row::getSummary,
        lowest -> context.summaryIndex.scanSummaries(fromKey, lowest),
        visitor);
  }

  private void scanLayers(
      byte[] fromKey,
      byte[] toKey,
      Function<Row, byte @Nullable []> getContent,
      Consumer<BiPredicate<byte[], byte[]>> scanFinalized,
      BiPredicate<byte[], byte[]> visitor) {
    List<RowMerger> mergers = new ArrayList<>();
    BiPredicate<byte[], byte[]> lowestVisitor = visitor;
    for (Overlay layer = this; layer.isPending(); layer = layer.getParent()) {
      RowMerger merger =
          new RowMerger(layer.rows.subMap(fromKey, toKey), getContent, lowestVisitor);
      mergers.add(merger);
      lowestVisitor = merger;
    }
    scanFinalized.accept(lowestVisitor);
    mergers.reversed().forEach(merger -> merger.visitRowsBefore(toKey));
  }

  /** Requires that the proposal's deadline is not before this state's time. */
  public boolean hasOpened(OpenedId id) {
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
    private final Iterator<Map.Entry<byte[], Row>> rows;
    private final Function<Row, byte @Nullable []> getContent;
    private final BiPredicate<byte[], byte[]> visitor;
    private Map.@Nullable Entry<byte[], Row> nextRow;
    private boolean isActive = true;

    RowMerger(
        Map<byte[], Row> rows,
        Function<Row, byte @Nullable []> getContent,
        BiPredicate<byte[], byte[]> visitor) {
      this.rows = rows.entrySet().iterator();
      this.getContent = getContent;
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

    private void visitOwnRow(Map.Entry<byte[], Row> row) {
      visitRow(row.getKey(), getContent.apply(row.getValue()));
      nextRow = Iterators.getNext(rows, null);
    }

    private void visitRow(byte[] key, byte @Nullable [] value) {
      if (isActive && value != null) {
        isActive = visitor.test(key, value);
      }
    }
  }
}
