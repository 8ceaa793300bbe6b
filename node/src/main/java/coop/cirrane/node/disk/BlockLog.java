package coop.cirrane.node.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that are not final yet, in segments that are each an {@link AppendLog}. A pruned segment
 * is reused instead of deleted, so that a sync needs no metadata write. One thread owns an
 * instance.
 */
public final class BlockLog implements AutoCloseable {
  static final int SEGMENT_BYTES = 4 << 20;
  private static final String SEGMENT_SUFFIX = ".blocks";
  private static final int MAX_FREE_SEGMENT_COUNT = 8;

  private final Path directory;
  private final SecureRandom random = new SecureRandom();

  /** The highest view of each segment that holds an unpruned block, the active one included. */
  private final Map<Path, EpochView> lastViews = new HashMap<>();

  private final Deque<Path> freeSegments = new ArrayDeque<>();
  private @Nullable ActiveSegment active;

  private record ActiveSegment(Path file, AppendLog log) {}

  public BlockLog(Path directory) {
    this.directory = directory;
  }

  /**
   * Returns the stored blocks in view order, which can include pruned ones. Peers supply damaged
   * blocks.
   */
  public List<SignedBlock> load() throws IOException {
    DurableFiles.createDirectories(directory);
    LegacyBlockLog.convertFiles(directory, this::createSegmentPath);
    List<SignedBlock> blocks = new ArrayList<>();
    Set<Digest> hashes = new HashSet<>();
    for (Path file : MoreFiles.listFiles(directory)) {
      if (file.toString().endsWith(SEGMENT_SUFFIX + ".tmp")) {
        Files.deleteIfExists(file);
      } else if (file.toString().endsWith(SEGMENT_SUFFIX)) {
        for (SignedBlock block : loadSegment(file)) {
          if (hashes.add(block.block().header().computeHash())) {
            blocks.add(block);
          }
        }
      }
    }
    blocks.sort(Comparator.comparing(block -> block.block().header().epochView()));
    return blocks;
  }

  private List<SignedBlock> loadSegment(Path file) throws IOException {
    List<byte[]> records = AppendLogReader.readRecords(file);
    // The replica treats loaded blocks as durable, also if only the page cache held them.
    AppendLog.create(file, Lists.transform(records, AppendLog::toRecord)).close();
    List<SignedBlock> blocks =
        records.stream().map(record -> ByteReader.decode(record, SignedBlock::read)).toList();
    lastViews.put(file, EpochView.FIRST);
    recordViews(file, blocks);
    return blocks;
  }

  private Path createSegmentPath() {
    return directory.resolve(HexFormat.of().toHexDigits(random.nextLong()) + SEGMENT_SUFFIX);
  }

  /** Returns when {@code blocks} are durable. */
  public void append(List<SignedBlock> blocks) throws IOException {
    if (active == null || active.log().getByteCount() >= SEGMENT_BYTES) {
      startSegment();
    }
    requireNonNull(active).log().append(blocks);
    recordViews(active.file(), blocks);
  }

  /** Releases the segments whose blocks are all before {@code floor}. */
  public void prune(EpochView floor) throws IOException {
    for (var entry : Map.copyOf(lastViews).entrySet()) {
      Path file = entry.getKey();
      if (entry.getValue().isBefore(floor) && (active == null || !active.file().equals(file))) {
        lastViews.remove(file);
        if (freeSegments.size() < MAX_FREE_SEGMENT_COUNT) {
          freeSegments.add(file);
        } else {
          Files.delete(file);
        }
      }
    }
  }

  private void startSegment() throws IOException {
    close();
    Path file = freeSegments.poll();
    if (file == null) {
      file = createSegmentPath();
      active = new ActiveSegment(file, AppendLog.create(file, List.of()));
    } else {
      active = new ActiveSegment(file, AppendLog.reuse(file));
    }
  }

  private void recordViews(Path file, List<SignedBlock> blocks) {
    for (SignedBlock block : blocks) {
      lastViews.merge(file, block.block().header().epochView(), Comparators::max);
    }
  }

  @Override
  public void close() throws IOException {
    if (active != null) {
      active.log().close();
      active = null;
    }
  }
}
