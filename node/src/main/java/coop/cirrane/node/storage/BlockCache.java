package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import coop.cirrane.core.api.ArchiveStatus;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.DamagedBlockException;
import coop.cirrane.node.storage.segment.ArchivedSegments;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves blocks from memory when they were appended or read recently, else from the log.
 * Thread-safe.
 */
final class BlockCache {
  private static final Logger LOG = LoggerFactory.getLogger(BlockCache.class);
  private static final int MAX_RECENT_BYTES = 8 << 20;

  /** Covers the receipts of a commit. Older blocks only lengthen collections. */
  private static final long RECENT_INTERVAL_MS = 200;

  /** Finalization can commit several blocks at once, however far apart their times are. */
  private static final int MIN_RECENT_BLOCK_COUNT = 4;

  /**
   * Small, because each young collection copies these blocks, and that pause is a read's tail
   * latency.
   */
  private static final int MAX_LOADED_BYTES = 2 << 20;

  /** Holds the blocks of a mirror's pause between two requests, at the peak. */
  private static final int MAX_SERVED_BYTES = 1 << 20;

  private static final int MAX_DAMAGED_HEIGHT_COUNT = 1_024;

  private final SegmentLog log;
  private final ArchivedSegments archivedSegments;
  private final NavigableMap<Long, ArchivedBlock> recentBlocks = new ConcurrentSkipListMap<>();
  private final Cache<Long, ArchivedBlock> loadedBlocks =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_LOADED_BYTES)
          .expireAfterAccess(Duration.ofMinutes(1))
          .<Long, ArchivedBlock>weigher((_, block) -> estimateByteCount(block, MAX_LOADED_BYTES))
          .build();
  private final Cache<Long, ArchivedBlock> servedBlocks =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_SERVED_BYTES)
          .expireAfterWrite(Duration.ofSeconds(1))
          .<Long, ArchivedBlock>weigher((_, block) -> 1_000 + block.block().getBodyByteCount())
          .build();
  private final Set<Long> damagedHeights = ConcurrentHashMap.newKeySet();
  private int recentByteCount;

  BlockCache(SegmentLog log) throws IOException {
    this.log = log;
    archivedSegments = new ArchivedSegments(log.getDirectory());
  }

  ArchivedSegments getArchived() {
    return archivedSegments;
  }

  /** Returns the error for a block that the manifest lists, and that a read has not returned. */
  DamagedBlockException createReadError(long height) {
    return archivedSegments.findFirstHeight(height).isEmpty()
        ? new DamagedBlockException(height)
        : new DamagedBlockException(
            height,
            "is in the archive tier, which has not delivered it: "
                + archivedSegments.findStatus().map(ArchiveStatus::fault).orElse("ask again"));
  }

  /** Estimates the heap size of a decoded block, capped so that each cache holds a few blocks. */
  private static int estimateByteCount(ArchivedBlock archived, int cacheByteCount) {
    return (int)
        Math.min(
            cacheByteCount / 4,
            1_000 + 3L * archived.block().getBodyByteCount() + 300L * archived.entries().size());
  }

  synchronized void addRecent(ArchivedBlock archived) {
    recentBlocks.put(archived.height(), archived.withoutDecodedParts());
    recentByteCount += estimateByteCount(archived, MAX_RECENT_BYTES);
    long minTimestampMs = archived.header().timestampMs() - RECENT_INTERVAL_MS;
    while (recentByteCount > MAX_RECENT_BYTES
        || (recentBlocks.size() > MIN_RECENT_BLOCK_COUNT
            && requireNonNull(recentBlocks.firstEntry()).getValue().header().timestampMs()
                < minTimestampMs)) {
      recentByteCount -=
          estimateByteCount(
              requireNonNull(recentBlocks.pollFirstEntry()).getValue(), MAX_RECENT_BYTES);
    }
  }

  /** Returns the block that holds the entry, if it is one of the last few. */
  Optional<ArchivedBlock> findRecentByEntry(long ledgerIndex) {
    for (ArchivedBlock archived : Iterables.limit(recentBlocks.descendingMap().values(), 16)) {
      if (archived.containsEntry(ledgerIndex)) {
        return Optional.of(archived);
      }
    }
    return Optional.empty();
  }

  Optional<ArchivedBlock> findRecent(long height) {
    return Optional.ofNullable(recentBlocks.get(height));
  }

  /** Like {@link #find}, but it hashes nothing and keeps nothing. */
  Optional<BlockBody> findBody(long height) {
    return findRecent(height)
        .map(archived -> archived.block().getBody())
        .or(() -> Optional.ofNullable(readRecord(height)).map(ArchivedBlock::readBody));
  }

  /** Like {@link #find}, but it keeps nothing, and the result may lack the block's entries. */
  Optional<ArchivedBlock> findWithoutResults(long height) {
    return findRecent(height)
        .or(() -> Optional.ofNullable(loadedBlocks.getIfPresent(height)))
        .or(
            () ->
                Optional.ofNullable(readRecord(height))
                    .map(record -> ArchivedBlock.readWithoutResults(new ByteReader(record))));
  }

  /** Like {@link #findWithoutResults}, for a new block that every follower is about to ask for. */
  Optional<ArchivedBlock> findForFollowers(long height) {
    return findRecent(height)
        .or(() -> Optional.ofNullable(servedBlocks.getIfPresent(height)))
        .or(
            () -> {
              Optional<ArchivedBlock> loaded = findWithoutResults(height);
              loaded.ifPresent(archived -> servedBlocks.put(height, archived));
              return loaded;
            });
  }

  /** Returns a block that the manifest lists. Empty means that its record is damaged. */
  Optional<ArchivedBlock> find(long height) {
    ArchivedBlock cached = recentBlocks.get(height);
    if (cached == null) {
      cached = loadedBlocks.getIfPresent(height);
    }
    if (cached != null) {
      return Optional.of(cached);
    }
    Optional<ArchivedBlock> loaded = readFromDisk(height);
    loaded.ifPresent(archived -> loadedBlocks.put(height, archived));
    return loaded;
  }

  Optional<ArchivedBlock> readFromDisk(long height) {
    return Optional.ofNullable(readRecord(height))
        .map(record -> ByteReader.decode(record, ArchivedBlock::read));
  }

  /**
   * Returns the stored bytes, or null if they are damaged, which it reports, or their archive is
   * unavailable.
   */
  byte @Nullable [] readRecord(long height) {
    String cause = "its record is missing or fails the checksum";
    try {
      byte[] record = log.read(height);
      if (record != null) {
        return record;
      }
    } catch (IOException e) {
      cause = e.toString();
    }
    try {
      byte[] record = archivedSegments.readRecord(height);
      if (record == null) {
        reportDamage(height, cause);
      }
      return record;
    } catch (ArchivedSegments.UnavailableException _) {
      return null;
    }
  }

  void reportDamage(long height, String cause) {
    if (damagedHeights.size() < MAX_DAMAGED_HEIGHT_COUNT && damagedHeights.add(height)) {
      LOG.warn("Cannot read block {}: {}", height, cause);
    }
  }

  /**
   * Returns the live set of the heights whose read failed. The scrubber removes those that it
   * repairs.
   */
  Set<Long> getDamagedHeights() {
    return damagedHeights;
  }
}
