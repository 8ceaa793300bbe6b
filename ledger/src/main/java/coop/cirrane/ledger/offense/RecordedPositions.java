package coop.cirrane.ledger.offense;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * By opening height and node ID, the positions of a batch that had a late record while the batch
 * accepted ballots. Only a ballot at such a position needs a lookup in the index. Not thread-safe.
 */
final class RecordedPositions {
  private static final int MAX_CACHED_BYTES = 8 << 20;
  private static final int BYTES_PER_ENTRY = 128;

  private final Cache<Long, Map<String, BitSet>> batches =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .<Long, Map<String, BitSet>>weigher((_, positions) -> getByteCount(positions))
          .removalListener(this::onRemoved)
          .build();

  /** A batch up to this opening height can have records that {@link #batches} lacks. */
  private long lastUnknownHeight;

  /** {@code startHeight} bounds the blocks that an earlier process can have searched. */
  RecordedPositions(long startHeight) {
    lastUnknownHeight = startHeight;
  }

  /** Requires that the index holds the record. */
  void addPosition(long openingHeight, String nodeId, int position) {
    if (openingHeight > lastUnknownHeight || batches.getIfPresent(openingHeight) != null) {
      Map<String, BitSet> positions = batches.asMap().getOrDefault(openingHeight, new TreeMap<>());
      positions.computeIfAbsent(nodeId, _ -> new BitSet()).set(position);
      batches.put(openingHeight, positions);
    }
  }

  Map<String, BitSet> getPositions(long openingHeight, Supplier<Map<String, BitSet>> readIndex) {
    Map<String, BitSet> positions = batches.getIfPresent(openingHeight);
    if (positions == null && openingHeight <= lastUnknownHeight) {
      positions = readIndex.get();
      batches.put(openingHeight, positions);
    }
    return positions == null ? Map.of() : positions;
  }

  private void onRemoved(RemovalNotification<Long, Map<String, BitSet>> removal) {
    if (removal.wasEvicted()) {
      lastUnknownHeight = Math.max(lastUnknownHeight, requireNonNull(removal.getKey()));
    }
  }

  private static int getByteCount(Map<String, BitSet> positions) {
    return BYTES_PER_ENTRY
        + positions.values().stream().mapToInt(bits -> BYTES_PER_ENTRY + bits.size() / 8).sum();
  }
}
