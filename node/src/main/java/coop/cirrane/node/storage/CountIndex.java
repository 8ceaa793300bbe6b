package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import coop.cirrane.core.api.DecisionCounts;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Stores the counts of chunks of entries. No chunk spans a midnight in UTC, so a period of whole
 * days reads no ballot. A late ballot changes a decision's counts until its deadline, so a chunk is
 * watched until then, and counted again after a block has voted near its proposals. One thread
 * counts, and any thread reads.
 *
 * <pre>
 * 'c' first_index  the chunk
 * 's' first_index  the height of its counts, and those
 * 'h'              the height up to which the blocks have been compared with the watched chunks
 * </pre>
 */
final class CountIndex {
  /** Most late ballots arrive within this time, and then cause no second count. */
  private static final long SETTLING_TIME_MS = 5_000;

  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final byte[] SCANNED_HEIGHT_KEY = {'h'};

  private final LedgerStorage storage;
  private final LedgerArchive archive;
  private final int maxChunkSize;

  // Guarded by this object.
  private final NavigableMap<Long, Chunk> chunks = new TreeMap<>();
  private final NavigableMap<Long, Set<Long>> watchedChunksByBucket = new TreeMap<>();
  private final Set<Long> watchedChunks = new HashSet<>();
  private long scannedHeight;

  /**
   * Its counts hold from {@code height} to before {@code staleHeight}.
   *
   * @param buckets those on which a ballot can change the counts, until {@code deadlineMs}
   */
  private record Chunk(
      long firstIndex,
      long endIndex,
      long height,
      long staleHeight,
      long deadlineMs,
      List<Long> buckets)
      implements Encodable {
    static Chunk read(ByteReader reader) {
      return new Chunk(
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readList(Integer.MAX_VALUE, ByteReader::readLong));
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeLong(firstIndex)
          .writeLong(endIndex)
          .writeLong(height)
          .writeLong(staleHeight)
          .writeLong(deadlineMs)
          .writeCount(buckets.size());
      buckets.forEach(writer::writeLong);
    }

    Chunk endWatch(long newStaleHeight) {
      return new Chunk(firstIndex, endIndex, height, newStaleHeight, 0, List.of());
    }
  }

  CountIndex(LedgerStorage storage, int maxChunkSize) {
    this.storage = storage;
    this.maxChunkSize = maxChunkSize;
    archive = storage.getArchive();
    StateReader index = storage.getStore().getIndex();
    byte[] row = index.getState(SCANNED_HEIGHT_KEY);
    scannedHeight = row == null ? 0 : Longs.fromByteArray(row);
    index.scanState(
        IndexKeys.createKey('c', 0),
        IndexKeys.createKey('c', Long.MAX_VALUE),
        (_, value) -> {
          putChunk(ByteReader.decode(value, Chunk::read));
          return true;
        });
  }

  synchronized long getEndIndex() {
    return chunks.isEmpty() ? 0 : chunks.lastEntry().getValue().endIndex;
  }

  /**
   * Counts the next chunk if it is complete, and returns whether it was. Late ballots of rules
   * versions 1 to 3 are not watched, so it waits for the upgrade, which ends them.
   */
  boolean countNextChunk(BlockHeader head, long nowMs) {
    long firstIndex = getEndIndex();
    if (firstIndex >= head.ledgerSize() || head.extension().isEmpty()) {
      return false;
    }
    long endIndex = Math.min(firstIndex + maxChunkSize, head.ledgerSize());
    long midnightMs = (getTimeMs(firstIndex) / DAY_MS + 1) * DAY_MS;
    if (getTimeMs(endIndex - 1) >= midnightMs) {
      endIndex =
          new EntryReader(storage.getStore()).findFirstIndexAt(midnightMs, firstIndex, endIndex);
    } else if (endIndex - firstIndex < maxChunkSize && head.timestampMs() < midnightMs) {
      return false;
    }
    if (getTimeMs(endIndex - 1) + SETTLING_TIME_MS > Math.max(nowMs, head.timestampMs())) {
      return false;
    }
    countChunk(firstIndex, endIndex, head);
    return true;
  }

  private long getTimeMs(long ledgerIndex) {
    return archive.readEntries(ledgerIndex, 1).getFirst().timestampMs();
  }

  /**
   * Ends the watches whose deadlines {@code head} has passed, and returns the first index of each
   * stale chunk.
   */
  synchronized List<Long> listStaleChunks(BlockHeader head) {
    scanVotes(head.height());
    storeChunks(
        watchedChunks.stream()
            .map(chunks::get)
            .filter(chunk -> chunk.deadlineMs < head.timestampMs())
            .map(chunk -> chunk.endWatch(Long.MAX_VALUE))
            .toList(),
        List.of());
    return chunks.values().stream()
        .filter(chunk -> chunk.staleHeight <= head.height())
        .map(Chunk::firstIndex)
        .toList();
  }

  void recountChunk(long firstIndex, BlockHeader head) {
    long endIndex;
    synchronized (this) {
      endIndex = requireNonNull(chunks.get(firstIndex)).endIndex;
    }
    countChunk(firstIndex, endIndex, head);
  }

  private void countChunk(long firstIndex, long endIndex, BlockHeader head) {
    DecisionCounter counter = new DecisionCounter(archive, head.height());
    counter.addEntries(firstIndex, endIndex);
    Map<Long, Long> watched =
        Maps.filterValues(
            counter.deadlinesMsByBucket, deadlineMs -> deadlineMs >= head.timestampMs());
    Chunk chunk =
        new Chunk(
            firstIndex,
            endIndex,
            head.height(),
            Long.MAX_VALUE,
            watched.values().stream().reduce(0L, Math::max),
            List.copyOf(watched.keySet()));
    byte[] counts =
        new ByteWriter().writeLong(head.height()).write(counter.participation.toCounts()).toBytes();
    synchronized (this) {
      // A reader may have scanned later blocks during the count.
      scannedHeight = Math.min(scannedHeight, head.height());
      storeChunks(
          List.of(chunk),
          List.of(new StateChange.Put(IndexKeys.createKey('s', firstIndex), counts)));
    }
  }

  /**
   * Marks each watched chunk with the first block up to {@code height} that has voted on its
   * buckets.
   */
  private void scanVotes(long height) {
    if (height <= scannedHeight) {
      return;
    }
    Map<Long, Chunk> staleChunks = new HashMap<>();
    long afterHeight =
        watchedChunks.stream()
            .mapToLong(index -> requireNonNull(chunks.get(index)).height)
            .min()
            .orElse(height);
    storage
        .getStore()
        .getRecordIndex()
        .scanVotedRuns(
            Math.max(scannedHeight, afterHeight),
            height,
            (runs, votingHeight) -> {
              for (int position = 0; position < runs.length; position += 2) {
                watchedChunksByBucket
                    .subMap(
                        runs[position] / DecisionCounter.BUCKET_SIZE,
                        true,
                        runs[position + 1] / DecisionCounter.BUCKET_SIZE,
                        true)
                    .values()
                    .stream()
                    .flatMap(Set::stream)
                    .map(chunks::get)
                    .filter(chunk -> chunk.height < votingHeight)
                    .forEach(
                        chunk ->
                            staleChunks.putIfAbsent(
                                chunk.firstIndex, chunk.endWatch(votingHeight)));
              }
            });
    scannedHeight = height;
    storeChunks(List.copyOf(staleChunks.values()), List.of());
  }

  /**
   * The scanned height is stored with each change, so it never claims a scan whose result is lost.
   */
  private void storeChunks(List<Chunk> changed, List<StateChange> otherRows) {
    if (!changed.isEmpty()) {
      List<StateChange> rows = new ArrayList<>(otherRows);
      rows.add(new StateChange.Put(SCANNED_HEIGHT_KEY, Longs.toByteArray(scannedHeight)));
      changed.forEach(
          chunk ->
              rows.add(
                  new StateChange.Put(IndexKeys.createKey('c', chunk.firstIndex), chunk.encode())));
      QueryIndexes.writeRows(storage, rows);
      changed.forEach(this::putChunk);
    }
  }

  private void putChunk(Chunk chunk) {
    Chunk previous = chunks.put(chunk.firstIndex, chunk);
    for (long bucket : previous == null ? List.<Long>of() : previous.buckets) {
      watchedChunksByBucket.computeIfPresent(
          bucket,
          (_, watchers) ->
              watchers.remove(chunk.firstIndex) && watchers.isEmpty() ? null : watchers);
    }
    watchedChunks.remove(chunk.firstIndex);
    for (long bucket : chunk.buckets) {
      watchedChunksByBucket.computeIfAbsent(bucket, _ -> new HashSet<>()).add(chunk.firstIndex);
      watchedChunks.add(chunk.firstIndex);
    }
  }

  /**
   * Splits a range into the chunks whose stored counts hold at {@code height}, and the parts
   * between them.
   */
  synchronized List<QueryIndexes.Part> listParts(long fromIndex, long endIndex, long height) {
    scanVotes(height);
    List<QueryIndexes.Part> parts = new ArrayList<>();
    for (long index = fromIndex; index < endIndex; index = parts.getLast().endIndex()) {
      Chunk chunk = chunks.get(index);
      boolean isStored =
          chunk != null
              && chunk.endIndex <= endIndex
              && chunk.height <= height
              && height < chunk.staleHeight;
      long partEnd =
          chunk != null
              ? chunk.endIndex
              : Objects.requireNonNullElse(chunks.higherKey(index), index + maxChunkSize);
      parts.add(new QueryIndexes.Part(index, Math.min(endIndex, partEnd), isStored));
    }
    return parts;
  }

  /**
   * Returns empty if the chunk has been counted again since {@link #listParts}, for a later height.
   */
  Optional<DecisionCounts> findCounts(long firstIndex, long height) {
    ByteReader reader =
        new ByteReader(
            requireNonNull(
                storage.getStore().getIndex().getState(IndexKeys.createKey('s', firstIndex))));
    return reader.readLong() <= height
        ? Optional.of(DecisionCounts.read(reader))
        : Optional.empty();
  }
}
