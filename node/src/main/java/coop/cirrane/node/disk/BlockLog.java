package coop.cirrane.node.disk;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocks that are not final yet, in segment files. A pruned segment is overwritten instead of
 * deleted, so that a sync needs no metadata write. One thread owns an instance.
 *
 * <p>A segment holds a version byte, a random salt, and records of length, CRC-32C and block. The
 * checksum covers the salt, so bytes left by the file's previous use never form a record.
 */
public final class BlockLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BlockLog.class);
  private static final String SNAPSHOT_PREFIX = "unrepaired-";
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_FREE_SEGMENT_COUNT = 8;
  static final int SEGMENT_BYTES = 4 << 20;
  private static final ScratchWriter RECORD_BUFFER = new ScratchWriter();

  private final Path directory;
  private final SecureRandom random = new SecureRandom();

  /** The highest view of each segment that holds an unpruned block, the active one included. */
  private final Map<Path, EpochView> lastViews = new HashMap<>();

  private final Deque<Path> freeSegments = new ArrayDeque<>();
  private @Nullable ActiveSegment active;
  private long endOffset;

  private record ActiveSegment(Path file, FileChannel channel, long salt) {}

  public BlockLog(Path directory) {
    this.directory = directory;
  }

  /**
   * Returns the stored blocks in view order, which can include pruned ones. A segment ends at its
   * first invalid record; peers supply what follows it.
   */
  public List<SignedBlock> load() throws IOException {
    DurableFiles.createDirectories(directory);
    List<SignedBlock> blocks = new ArrayList<>();
    Set<Digest> hashes = new HashSet<>();
    long lastWriteMs =
        listSegments().stream().mapToLong(file -> file.toFile().lastModified()).max().orElse(0);
    repairSnapshots();
    List<Path> files = listSegments();
    repairTornAppend(files);
    for (Path file : files) {
      byte[] content = readSegment(file);
      // The replica treats loaded blocks as durable, also if only the page cache held them. A sync
      // skips the pages of a sync that failed, so the segment that was active is written again.
      if (file.toFile().lastModified() >= lastWriteMs) {
        DurableFiles.replace(file, content);
      }
      DurableFiles.sync(file);
      lastViews.put(file, EpochView.FIRST);
      for (SignedBlock block : decodeSegment(ByteBuffer.wrap(content))) {
        if (hashes.add(block.block().header().computeHash())) {
          blocks.add(block);
        }
        recordView(file, block);
      }
    }
    // The copy can lack a loaded block, and no append continues its segment.
    Files.deleteIfExists(directory.resolve(LastPage.FILE_NAME));
    DurableFiles.sync(directory);
    blocks.sort(Comparator.comparing(block -> block.block().header().epochView()));
    return blocks;
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.toString().endsWith(".log")).toList();
    }
  }

  private void repairTornAppend(List<Path> files) throws IOException {
    LastPage copy;
    try {
      copy = LastPage.readCopyOrThrow(directory.resolve(LastPage.FILE_NAME)).orElse(null);
    } catch (IOException _) {
      createSnapshot(files);
      return;
    }
    if (copy != null) {
      copy.repairTornAppend((_, version) -> scanHashes(version));
    }
  }

  /**
   * Keeps an unreadable page copy, and the segments, in a subdirectory. Either the copy was torn,
   * or its error is transient and a segment needs it: a torn page looks like the end of a reused
   * file.
   */
  private void createSnapshot(List<Path> files) throws IOException {
    Path snapshot = Files.createTempDirectory(directory, SNAPSHOT_PREFIX);
    for (Path file : files) {
      DurableFiles.replace(snapshot.resolve(file.getFileName()), readSegment(file));
    }
    Path copyFile = directory.resolve(LastPage.FILE_NAME);
    Files.move(copyFile, snapshot.resolve(LastPage.FILE_NAME));
    DurableFiles.sync(snapshot);
    LOG.warn("Cannot read {}; moved it to {}, where each start tries it again", copyFile, snapshot);
  }

  /** Replaces each snapshot whose page copy has become readable with its repaired segment. */
  private void repairSnapshots() throws IOException {
    for (Path snapshot : MoreFiles.listFiles(directory)) {
      if (!snapshot.getFileName().toString().startsWith(SNAPSHOT_PREFIX)) {
        continue;
      }
      LastPage copy;
      try {
        copy = LastPage.readCopyOrThrow(snapshot.resolve(LastPage.FILE_NAME)).orElse(null);
      } catch (IOException _) {
        continue;
      }
      if (copy != null && !Files.notExists(copy.getLogFile())) {
        copy.repairTornAppend((_, version) -> scanHashes(version));
        DurableFiles.renameFile(copy.getLogFile(), getSegmentPath(random.nextLong()));
      }
      MoreFiles.deleteRecursively(snapshot, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static Set<Digest> scanHashes(Path file) throws IOException {
    return Set.copyOf(
        Lists.transform(
            decodeSegment(ByteBuffer.wrap(readSegment(file))),
            signed -> signed.block().header().computeHash()));
  }

  private static byte[] readSegment(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new IOException(UnreadablePages.formatReadError(file) + ": " + e, e);
    }
  }

  private Path getSegmentPath(long salt) {
    return directory.resolve(HexFormat.of().toHexDigits(salt) + ".log");
  }

  static List<SignedBlock> decodeSegment(ByteBuffer segment) {
    List<SignedBlock> blocks = new ArrayList<>();
    if (segment.remaining() < HEADER_BYTES || segment.get() != FORMAT_VERSION) {
      return blocks;
    }
    long salt = segment.getLong();
    while (segment.remaining() >= RECORD_HEADER_BYTES) {
      int length = segment.getInt();
      int checksum = segment.getInt();
      if (length <= 0 || length > segment.remaining()) {
        break;
      }
      byte[] payload = new byte[length];
      segment.get(payload);
      if (checksum != computeChecksum(salt, ByteBuffer.wrap(payload))) {
        break;
      }
      blocks.add(ByteReader.decode(payload, SignedBlock::read));
    }
    return blocks;
  }

  /**
   * Syncs {@code blocks}, and then a copy of the page that the next append rewrites. The copy tells
   * a start which unreadable pages hold no durable block.
   */
  public void append(List<SignedBlock> blocks) throws IOException {
    ActiveSegment segment = active == null || endOffset >= SEGMENT_BYTES ? startSegment() : active;
    for (SignedBlock block : blocks) {
      ByteBuffer record = RECORD_BUFFER.take().writeLong(0).write(block).asByteBuffer();
      ByteBuffer payload = record.slice(RECORD_HEADER_BYTES, record.limit() - RECORD_HEADER_BYTES);
      record
          .putInt(0, payload.limit())
          .putInt(Integer.BYTES, computeChecksum(segment.salt(), payload));
      write(segment, record);
      recordView(segment.file(), block);
    }
    segment.channel().force(false);
    LastPage.readPage(segment.file(), endOffset).writeCopy(LastPage.FILE_NAME);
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

  private ActiveSegment startSegment() throws IOException {
    close();
    long salt = random.nextLong();
    Path file = freeSegments.poll();
    if (file == null) {
      file = Files.createFile(getSegmentPath(salt));
      DurableFiles.sync(directory);
    }
    LastPage.readPage(file, 0).writeCopy(LastPage.FILE_NAME);
    ActiveSegment segment =
        new ActiveSegment(file, FileChannel.open(file, StandardOpenOption.WRITE), salt);
    active = segment;
    endOffset = 0;
    write(
        segment, ByteBuffer.allocate(HEADER_BYTES).put((byte) FORMAT_VERSION).putLong(salt).flip());
    return segment;
  }

  private void write(ActiveSegment segment, ByteBuffer bytes) throws IOException {
    int length = bytes.remaining();
    DurableFiles.writeFully(segment.channel(), bytes, endOffset);
    endOffset += length;
  }

  private void recordView(Path file, SignedBlock block) {
    lastViews.merge(file, block.block().header().epochView(), Comparators::max);
  }

  private static int computeChecksum(long salt, ByteBuffer payload) {
    return Checksums.computeCrc32c(ByteBuffer.wrap(Longs.toByteArray(salt)), payload);
  }

  @Override
  public void close() throws IOException {
    if (active != null) {
      active.channel().close();
      active = null;
    }
  }
}
