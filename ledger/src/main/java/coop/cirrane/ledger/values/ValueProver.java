package coop.cirrane.ledger.values;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.values.KeyLeaf;
import coop.cirrane.core.values.RangePath;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.core.values.ValueWitness;
import coop.cirrane.core.values.VersionEntry;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Proves reads of the map in one store snapshot, which must stay open. It reads no block, except
 * through an {@link EntrySource}. Thread-safe.
 */
public final class ValueProver {
  private final Tree tree;
  private final RowSource rows;

  ValueProver(Tree tree, RowSource rows) {
    this.tree = tree;
    this.rows = rows;
  }

  /** Replays the map's logs, as a start does. {@link ValueStore#findProver} needs no replay. */
  public static ValueProver load(StateTable snapshot) {
    return new ValueProver(Tree.load(snapshot::getState), snapshot::getState);
  }

  public Digest root() {
    return tree.getRootHash();
  }

  /** {@code headTimeMs} is the time of the header that has this root. */
  public ValueWitness proveQuery(ValueQuery query, long headTimeMs, EntrySource source) {
    return switch (query) {
      case ValueQuery.Value value -> proveValue(value, headTimeMs);
      case ValueQuery.Keys keys -> proveKeys(keys, headTimeMs);
      case ValueQuery.History history -> proveHistory(history, source);
    };
  }

  /** {@code headTimeMs} is the time of the header that has this root. */
  public ValueWitness proveValue(ValueQuery.Value query, long headTimeMs) {
    return proveKey(query.key(), OptionalLong.of(resolveTime(query.timeMs(), headTimeMs)));
  }

  /** {@code headTimeMs} is the time of the header that has this root. */
  public ValueWitness proveKeys(ValueQuery.Keys query, long headTimeMs) {
    byte[] fromKey = query.getLowerBound().map(ValueKey::toBytes).orElse(Page.LEAST_KEY);
    KeyListVisitor visitor =
        new KeyListVisitor(query, fromKey, resolveTime(query.timeMs(), headTimeMs));
    RangePath path = RangeScan.scanLeaves(tree.root(), rows, fromKey, visitor);
    return new ValueWitness(path, visitor.leaves, List.of());
  }

  public ValueWitness proveHistory(ValueQuery.History query, EntrySource source) {
    ValueKey key = query.key();
    ValueWitness witness = proveKey(key, OptionalLong.empty());
    Optional<ValueVersion> latest =
        witness.leaves().stream()
            .filter(leaf -> leaf.key().equals(key))
            .map(KeyLeaf::latest)
            .findAny();
    long latestVersion = latest.map(ValueVersion::version).orElse(0L);
    checkArgument(
        query.beforeVersion().orElse(0) <= latestVersion,
        "before_version must be at most the key's version %s",
        latestVersion);
    long version = query.beforeVersion().orElse(latestVersion + 1) - 1;
    Optional<Long> knownIndex =
        latest.filter(_ -> query.beforeVersion().isEmpty()).map(ValueVersion::ledgerIndex);
    List<VersionEntry> entries = new ArrayList<>();
    for (long byteCount = 0;
        version > 0 && entries.size() < query.limit() && byteCount < ValueQuery.PAGE_BYTES;
        version--) {
      VersionEntry item =
          source.proveEntry(
              knownIndex.isPresent() ? knownIndex.get() : source.getLedgerIndex(key, version));
      entries.add(item);
      byteCount += item.proposal().byteCount();
      int changeIndex =
          item.proposal().findIndexedChange(key.type(), key.key()).orElseThrow().index();
      knownIndex =
          ((Entry.Decision) item.entry().content())
              .count()
              .map(count -> count.previousIndexes().get(changeIndex));
    }
    return new ValueWitness(witness.path(), witness.leaves(), entries);
  }

  /** Returns the highest version of {@code key}, or 0 if the map lacks it. */
  public long readVersion(ValueKey key) {
    return findLeaf(key.toBytes()).map(LeafSummary::version).orElse(0L);
  }

  /** Returns whether a block of {@code timestampMs} refuses a version of {@code startMs}. */
  public boolean isScheduleFull(ValueKey key, long startMs, long timestampMs) {
    byte[] mapKey = key.toBytes();
    return new KeyEdit(mapKey, findLeaf(mapKey).orElse(null), rows)
        .isScheduleFull(startMs, timestampMs);
  }

  private Optional<LeafSummary> findLeaf(byte[] mapKey) {
    List<LeafSummary> leaves = new ArrayList<>(1);
    var _ =
        RangeScan.scanLeaves(
            tree.root(),
            rows,
            mapKey,
            (foundKey, leaf) -> {
              if (Arrays.equals(foundKey, mapKey)) {
                leaves.add(leaf);
              }
              return false;
            });
    return leaves.stream().findAny();
  }

  /** Returns the next part of the map for a {@link MapImport}. */
  public MapChunk exportChunk(ChunkRequest request) {
    return ChunkExport.exportChunk(tree.root(), rows, request);
  }

  private static long resolveTime(OptionalLong requestedMs, long headTimeMs) {
    long timeMs = requestedMs.orElse(headTimeMs);
    checkArgument(
        timeMs >= headTimeMs, "time_ms %s is before the head's time %s", timeMs, headTimeMs);
    return timeMs;
  }

  /** Without {@code timeMs}, the key's leaf has no values. */
  private ValueWitness proveKey(ValueKey key, OptionalLong timeMs) {
    byte[] fromKey = key.toBytes();
    List<KeyLeaf> leaves = new ArrayList<>();
    RangePath path =
        RangeScan.scanLeaves(
            tree.root(),
            rows,
            fromKey,
            (mapKey, leaf) -> {
              int order = Arrays.compareUnsigned(mapKey, fromKey);
              leaves.add(
                  createLeaf(
                      mapKey, leaf, order == 0 ? timeMs : OptionalLong.empty(), false, false));
              return order < 0;
            });
    return new ValueWitness(path, leaves, List.of());
  }

  private final class KeyListVisitor implements BiPredicate<byte[], LeafSummary> {
    private final List<KeyLeaf> leaves = new ArrayList<>();
    private final ValueQuery.Keys query;
    private final byte[] fromKey;
    private final long timeMs;
    private int keyCount;
    private long byteCount;

    KeyListVisitor(ValueQuery.Keys query, byte[] fromKey, long timeMs) {
      this.query = query;
      this.fromKey = fromKey;
      this.timeMs = timeMs;
    }

    @Override
    public boolean test(byte[] mapKey, LeafSummary leaf) {
      if (keyCount < query.limit()
          && byteCount < ValueQuery.PAGE_BYTES
          && query.matches(ValueKey.fromBytes(mapKey))) {
        leaves.add(createLeaf(mapKey, leaf, OptionalLong.of(timeMs), true, query.hasSchedules()));
        keyCount++;
        byteCount += leaves.getLast().countValueBytes();
        return true;
      }
      leaves.add(createLeaf(mapKey, leaf, OptionalLong.empty(), false, false));
      return Arrays.compareUnsigned(mapKey, fromKey) < 0;
    }
  }

  private KeyLeaf createLeaf(
      byte[] mapKey,
      LeafSummary leaf,
      OptionalLong timeMs,
      boolean needsLatestValue,
      boolean needsSchedule) {
    KeyRecord record = RecordWriter.readRecord(rows, mapKey, leaf);
    ValueVersion latest = record.latest();
    int earlierCount = record.earlier().size();
    MerkleTree earlierTree = record.buildEarlierTree();
    Optional<String> value = Optional.empty();
    Optional<KeyLeaf.Earlier> earlier = Optional.empty();
    List<KeyLeaf.Earlier> scheduled = List.of();
    if (timeMs.isPresent()) {
      boolean hasLatestStarted = latest.getStartMs() <= timeMs.getAsLong();
      if (hasLatestStarted || needsLatestValue) {
        value = Optional.of(new String(record.value(), UTF_8));
      }
      if (!hasLatestStarted && earlierCount > 0) {
        earlier = Optional.of(proveEarlier(mapKey, record, earlierTree, timeMs.getAsLong()));
        if (needsSchedule) {
          scheduled =
              IntStream.range(0, earlierCount)
                  .filter(index -> record.getVersion(index).getStartMs() > timeMs.getAsLong())
                  .limit(KeyLeaf.MAX_SCHEDULED_COUNT)
                  .mapToObj(index -> provePeriod(mapKey, record, earlierTree, index, true))
                  .toList();
        }
      }
    }
    return new KeyLeaf(
        ValueKey.fromBytes(mapKey),
        latest,
        record.hasUnknownVersions(),
        earlierCount,
        earlierCount == 0 ? Digest.ZERO : earlierTree.computeRoot(),
        value,
        earlier,
        scheduled);
  }

  private KeyLeaf.Earlier proveEarlier(
      byte[] mapKey, KeyRecord record, MerkleTree earlierTree, long timeMs) {
    int index = 0;
    while (record.getVersion(index + 1).getStartMs() <= timeMs) {
      index++;
    }
    return provePeriod(
        mapKey, record, earlierTree, index, record.getVersion(index).getStartMs() <= timeMs);
  }

  private KeyLeaf.Earlier provePeriod(
      byte[] mapKey, KeyRecord record, MerkleTree earlierTree, int index, boolean needsValue) {
    ValueVersion version = record.getVersion(index);
    return new KeyLeaf.Earlier(
        index,
        record.getPeriod(index),
        earlierTree.proveInclusion(index),
        needsValue
            ? Optional.of(
                new String(rows.getRow(RowKeys.forEarlierValue(mapKey, version.version())), UTF_8))
            : Optional.empty());
  }
}
