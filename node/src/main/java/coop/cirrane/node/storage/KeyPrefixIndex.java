package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.table.StateChange;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds entries by a key or its prefix. Each run of consecutive entries has one row per key, in key
 * order, so a search takes one scan per run. The last run is in memory. One thread adds entries,
 * and any thread searches.
 *
 * <pre>
 * 'r' first_index      the run's end index, written after its keys
 * 'k' first_index key  the offsets of its entries with that key, as differences
 * </pre>
 */
final class KeyPrefixIndex {
  private static final int ROWS_PER_WRITE = 1_024;

  /** The cost of a scan's start, in rows. */
  private static final int SEEK_COST = 20;

  private final LedgerStorage storage;
  private final int maxRunSize;

  // Guarded by this object.
  private final NavigableMap<Long, Long> endsByFirstIndex = new TreeMap<>();
  private final NavigableMap<String, List<Integer>> offsetsByKey = new TreeMap<>();
  private long firstIndex;
  private long endIndex;
  private int changeCount;

  /** The entries of [{@code firstIndex}, {@code endIndex}) that may match, by offset. */
  private record Run(long firstIndex, long endIndex, BitSet offsets) {}

  /** A run ends at {@code maxRunSize} entries or changes. */
  KeyPrefixIndex(LedgerStorage storage, int maxRunSize) {
    this.storage = storage;
    this.maxRunSize = maxRunSize;
    storage
        .getStore()
        .getIndex()
        .scanState(
            IndexKeys.createKey('r', 0),
            IndexKeys.createKey('r', Long.MAX_VALUE),
            (key, value) -> {
              endsByFirstIndex.put(IndexKeys.readLastLong(key), IndexKeys.readLastLong(value));
              return true;
            });
    firstIndex = endsByFirstIndex.isEmpty() ? 0 : endsByFirstIndex.lastEntry().getValue();
    endIndex = firstIndex;
  }

  synchronized long getEndIndex() {
    return endIndex;
  }

  /** Requires the entry at {@link #getEndIndex}. */
  void addEntry(EntryDetails details) {
    List<KeyChange> changes =
        details.proposal().map(signed -> signed.proposal().changes()).orElse(List.of());
    synchronized (this) {
      for (KeyChange change : changes) {
        offsetsByKey
            .computeIfAbsent(change.key(), _ -> new ArrayList<>(1))
            .add((int) (endIndex - firstIndex));
      }
      endIndex++;
      changeCount += Math.max(1, changes.size());
    }
    if (changeCount >= maxRunSize) {
      storeRun();
    }
  }

  private void storeRun() {
    for (var keys : Iterables.partition(offsetsByKey.entrySet(), ROWS_PER_WRITE)) {
      QueryIndexes.writeRows(
          storage,
          Lists.transform(
              keys,
              key ->
                  new StateChange.Put(
                      createKey(firstIndex, key.getKey()), encodeOffsets(key.getValue()))));
    }
    QueryIndexes.writeRows(
        storage,
        List.of(
            new StateChange.Put(
                IndexKeys.createKey('r', firstIndex), Longs.toByteArray(endIndex))));
    synchronized (this) {
      endsByFirstIndex.put(firstIndex, endIndex);
      offsetsByKey.clear();
      firstIndex = endIndex;
      changeCount = 0;
    }
  }

  private static byte[] createKey(long runIndex, String key) {
    return Bytes.concat(IndexKeys.createKey('k', runIndex), key.getBytes(StandardCharsets.UTF_8));
  }

  private static byte[] encodeOffsets(List<Integer> offsets) {
    ByteWriter writer = new ByteWriter(2 * offsets.size());
    int previous = 0;
    for (int offset : offsets) {
      writer.writeCount(offset - previous);
      previous = offset;
    }
    return writer.toBytes();
  }

  /**
   * Returns the matches in the run of {@code ledgerIndex}, or null if that entry is not indexed
   * yet.
   */
  private @Nullable Run loadRun(long ledgerIndex, EntryFilter filter, IntConsumer addCost) {
    boolean isExact = filter.key() != null;
    String prefix = requireNonNullElse(filter.key(), filter.keyPrefix());
    BitSet offsets = new BitSet();
    Map.Entry<Long, Long> stored;
    synchronized (this) {
      if (ledgerIndex >= endIndex) {
        return null;
      }
      if (ledgerIndex >= firstIndex) {
        offsetsByKey.tailMap(prefix).entrySet().stream()
            .takeWhile(
                key -> isExact ? key.getKey().equals(prefix) : key.getKey().startsWith(prefix))
            .forEach(key -> key.getValue().forEach(offsets::set));
        return new Run(firstIndex, endIndex, offsets);
      }
      stored = requireNonNull(endsByFirstIndex.floorEntry(ledgerIndex));
    }
    byte[] fromKey = createKey(stored.getKey(), prefix);
    addCost.accept(SEEK_COST);
    // UTF-8 has no byte 0xff.
    storage
        .getStore()
        .getIndex()
        .scanState(
            fromKey,
            Bytes.concat(fromKey, new byte[] {(byte) (isExact ? 0 : 0xff)}),
            (_, row) -> {
              int offset = 0;
              for (ByteReader reader = new ByteReader(row);
                  reader.hasRemaining();
                  offsets.set(offset)) {
                offset += reader.readCount(Integer.MAX_VALUE);
              }
              addCost.accept(1);
              return true;
            });
    return new Run(stored.getKey(), stored.getValue(), offsets);
  }

  /** One request's candidates. An entry that no index covers is a candidate. Not thread-safe. */
  static final class Search {
    private final @Nullable KeyPrefixIndex index;
    private final EntryFilter filter;
    private final IntConsumer addCost;
    private @Nullable Run run;

    Search(@Nullable KeyPrefixIndex index, EntryFilter filter, IntConsumer addCost) {
      this.index = filter.key() == null && filter.keyPrefix().isEmpty() ? null : index;
      this.filter = filter;
      this.addCost = addCost;
    }

    private @Nullable Run findRun(long ledgerIndex) {
      if (index != null
          && (run == null || ledgerIndex < run.firstIndex || ledgerIndex >= run.endIndex)) {
        run = index.loadRun(ledgerIndex, filter, addCost);
      }
      return run;
    }

    boolean isCandidate(long ledgerIndex) {
      Run found = findRun(ledgerIndex);
      return found == null || found.offsets.get((int) (ledgerIndex - found.firstIndex));
    }

    /** Returns an index such that no match lies from {@code ledgerIndex} to before it. */
    long skipForward(long ledgerIndex) {
      Run found = findRun(ledgerIndex);
      if (found == null) {
        return ledgerIndex;
      }
      int offset = found.offsets.nextSetBit((int) (ledgerIndex - found.firstIndex));
      return offset < 0 ? found.endIndex : found.firstIndex + offset;
    }

    /** Returns an index such that no match lies from it to before {@code endIndex}. */
    long skipBackward(long endIndex) {
      Run found = findRun(endIndex - 1);
      return found == null
          ? endIndex
          : found.firstIndex
              + found.offsets.previousSetBit((int) (endIndex - 1 - found.firstIndex))
              + 1;
    }
  }
}
