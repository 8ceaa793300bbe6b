package coop.cirrane.node.storage.segment;

import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.archive.ProposalBytes.RangeReader;
import coop.cirrane.node.disk.Checksums;
import coop.cirrane.node.disk.PageReader;
import coop.cirrane.node.disk.ScratchWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One file of records at consecutive heights, named after the first.
 *
 * <pre>
 * frame   = crc32c:u32 length:u32 height:u64 payload     the checksum covers the rest of the frame
 * file    = frame* [footer]
 * footer  = offset:u32* count:u32 magic:u32              written when the file is sealed
 * </pre>
 */
public final class SegmentFile implements Closeable {
  public static final int MAX_RECORD_COUNT = 65_536;
  public static final int MISSING_OFFSET = -1;
  public static final int FRAME_HEADER_BYTES = 16;

  /** The count and the magic of the footer. */
  public static final int TRAILER_BYTES = 8;

  private static final int WINDOW_BYTES = 1 << 20;
  private static final int FOOTER_MAGIC = 0x43534731;
  private static final Pattern NAME = Pattern.compile("[0-9]{16}\\.seg");

  private static final ScratchWriter FRAME_BUFFER = new ScratchWriter();

  private final PageReader file;
  private final long firstHeight;
  private long lastFailedOffset = -1;

  public SegmentFile(Path path, long firstHeight) throws IOException {
    file = new PageReader(path);
    this.firstHeight = firstHeight;
  }

  public static String formatName(long firstHeight) {
    return String.format(Locale.ROOT, "%016d.seg", firstHeight);
  }

  /** Returns the first heights of the segments among {@code names}. */
  public static NavigableSet<Long> parseNames(Collection<String> names) {
    return names.stream()
        .filter(NAME.asMatchPredicate())
        .map(name -> parseFirstHeight(Path.of(name)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public static long parseFirstHeight(Path path) {
    return Long.parseLong(path.getFileName().toString().substring(0, 16));
  }

  /** Returns the segment files of {@code directory} by first height. */
  public static NavigableMap<Long, Path> listFiles(Path directory) throws IOException {
    NavigableMap<Long, Path> files = new TreeMap<>();
    try (Stream<Path> paths = Files.list(directory)) {
      paths
          .filter(path -> NAME.matcher(path.getFileName().toString()).matches())
          .forEach(path -> files.put(parseFirstHeight(path), path));
    }
    return files;
  }

  /** Returns a view of a frame, which is valid until the calling thread encodes the next one. */
  public static ByteBuffer encodeFrame(long height, Encodable payload) {
    ByteBuffer frame =
        FRAME_BUFFER.take().writeLong(0).writeLong(height).write(payload).asByteBuffer();
    frame.putInt(4, frame.limit() - FRAME_HEADER_BYTES);
    return frame.putInt(0, Checksums.computeCrc32c(frame.slice(4, frame.limit() - 4)));
  }

  public static byte[] encodeFooter(int[] offsets, int count) {
    ByteBuffer footer = ByteBuffer.allocate(4 * count + 8);
    footer.asIntBuffer().put(offsets, 0, count).put(count).put(FOOTER_MAGIC);
    return footer.array();
  }

  /** Returns the record count in the footer, or -1 if the file is not sealed. */
  public int readSealedCount() throws IOException {
    long length = file.getLength();
    if (length < 8) {
      return -1;
    }
    return parseSealedCount(readBytes(length - TRAILER_BYTES, TRAILER_BYTES), length);
  }

  /** Like {@link #readSealedCount}, from the last bytes of a file of {@code length} bytes. */
  public static int parseSealedCount(ByteBuffer trailer, long length) {
    int count = trailer.getInt();
    return trailer.getInt() == FOOTER_MAGIC
            && count >= 0
            && count <= MAX_RECORD_COUNT
            && 4L * count + 8 <= length
        ? count
        : -1;
  }

  /** Returns the offset that the footer gives for {@code height}, or {@link #MISSING_OFFSET}. */
  public int readSealedOffset(long height) throws IOException {
    int count = readSealedCount();
    long index = height - firstHeight;
    return index < count
        ? readBytes(file.getLength() - 8 - 4 * (count - index), 4).getInt()
        : MISSING_OFFSET;
  }

  /**
   * Returns the payload at {@code offset}, or null unless an intact frame of the height is there.
   */
  public byte @Nullable [] readPayload(long offset, long height) throws IOException {
    long availableByteCount = file.getLength() - offset - FRAME_HEADER_BYTES;
    if (offset < 0 || availableByteCount < 0) {
      return null;
    }
    ByteBuffer header = readBytes(offset, FRAME_HEADER_BYTES);
    int length = header.getInt(4);
    if (header.getLong(8) != height || length < 0 || length > availableByteCount) {
      return null;
    }
    byte[] payload = file.readBytes(offset + FRAME_HEADER_BYTES, length);
    int checksum =
        Checksums.computeCrc32c(header.slice(4, FRAME_HEADER_BYTES - 4), ByteBuffer.wrap(payload));
    return checksum == header.getInt(0) ? payload : null;
  }

  /** Returns a reader of the payload of the frame at {@code offset}, valid until the close. */
  RangeReader createRangeReader(long offset) throws IOException {
    long length = file.getLength();
    return (startOffset, byteCount) -> {
      long partOffset = offset + FRAME_HEADER_BYTES + startOffset;
      return file.readBytes(partOffset, Math.clamp(length - partOffset, 0, byteCount));
    };
  }

  /**
   * The intact frames of a file.
   *
   * @param offsets by height from the first; {@link #MISSING_OFFSET} where a later frame is intact
   * @param endOffsets the offset after each intact frame
   * @param lastFailedOffset the highest offset at which a failed read may have hidden a frame, or
   *     -1
   * @param searchStartIndex the index from which on a frame can be an imitation
   */
  public record Scan(int[] offsets, int[] endOffsets, long lastFailedOffset, int searchStartIndex) {
    static final Scan EMPTY = new Scan(new int[0], new int[0], -1, MAX_RECORD_COUNT);

    boolean hasReadFailure() {
      return lastFailedOffset >= 0;
    }

    int count() {
      return offsets.length;
    }
  }

  /**
   * Finds the intact frames without using the footer, and continues after damaged or unreadable
   * ones.
   *
   * <p>Members choose some bytes of a payload, and can imitate a frame. So it skips a damaged frame
   * whose length is confirmed, and drops the results of a search that a later frame contradicts.
   * Any other frame after a missing one may still be an imitation.
   */
  public Scan scan() throws IOException {
    int[] offsets = new int[MAX_RECORD_COUNT];
    int[] endOffsets = new int[MAX_RECORD_COUNT];
    Arrays.fill(offsets, MISSING_OFFSET);
    int count = 0;
    long offset = 0;
    // The index of the first damaged frame whose end is unknown.
    int searchStartIndex = MAX_RECORD_COUNT;
    lastFailedOffset = -1;
    while (count < MAX_RECORD_COUNT && offset >= 0) {
      byte[] payload = findPayload(offset, firstHeight + count);
      if (payload != null) {
        offsets[count] = (int) offset;
        offset += FRAME_HEADER_BYTES + payload.length;
        endOffsets[count++] = (int) offset;
        continue;
      }
      long searchOffset = offset;
      if (count < searchStartIndex) {
        searchOffset = skipDamagedFrames(offset, firstHeight + count);
      }
      long nextOffset =
          findNextFrame(searchOffset, firstHeight + Math.min(count, searchStartIndex) + 1);
      if (nextOffset >= 0) {
        int nextIndex = (int) (readBytes(nextOffset + 8, 8).getLong() - firstHeight);
        if (nextOffset > searchOffset) {
          searchStartIndex = Math.min(count, searchStartIndex);
        }
        // Frames are contiguous, so the skipped bytes belong to the height before the next frame.
        if (nextIndex <= count) {
          Arrays.fill(offsets, nextIndex - 1, count, MISSING_OFFSET);
          Arrays.fill(endOffsets, nextIndex - 1, count, 0);
        }
        count = nextIndex;
      }
      offset = nextOffset;
    }
    return new Scan(
        Arrays.copyOf(offsets, count),
        Arrays.copyOf(endOffsets, count),
        lastFailedOffset,
        searchStartIndex);
  }

  /**
   * Marks those searched records up to {@code lastHeight} as missing in {@code scan} that {@code
   * authenticator} rejects, and returns whether there was one.
   */
  boolean dropImitations(Scan scan, long lastHeight, SegmentLog.RecordAuthenticator authenticator) {
    boolean hasRejected = false;
    for (int index = Math.clamp(lastHeight - firstHeight, -1, scan.count() - 1);
        index >= scan.searchStartIndex();
        index--) {
      long height = firstHeight + index;
      if (scan.offsets()[index] != MISSING_OFFSET
          && !authenticator.acceptRecord(height, findPayload(scan.offsets()[index], height))) {
        scan.offsets()[index] = MISSING_OFFSET;
        scan.endOffsets()[index] = 0;
        hasRejected = true;
      }
    }
    return hasRejected;
  }

  /**
   * Returns the first offset from the frame boundary {@code offset} on that has an intact frame, or
   * a frame whose length neither the next header nor the end of the frames confirms.
   */
  private long skipDamagedFrames(long offset, long height) {
    long frameOffset = offset;
    try {
      for (long frameHeight = height;
          hasHeader(frameOffset, frameHeight) && findPayload(frameOffset, frameHeight) == null;
          frameHeight++) {
        int length = readBytes(frameOffset + 4, 4).getInt();
        long endOffset = frameOffset + FRAME_HEADER_BYTES + length;
        if (length < 0 || !(hasHeader(endOffset, frameHeight + 1) || isEndOfFrames(endOffset))) {
          break;
        }
        frameOffset = endOffset;
      }
    } catch (IOException _) {
      // The search records the unreadable pages.
    }
    return frameOffset;
  }

  private boolean hasHeader(long offset, long height) throws IOException {
    return offset + FRAME_HEADER_BYTES <= file.getLength()
        && readBytes(offset + 8, 8).getLong() == height;
  }

  private boolean isEndOfFrames(long offset) throws IOException {
    int sealedCount = readSealedCount();
    return offset == file.getLength() - (sealedCount < 0 ? 0 : 4L * sealedCount + 8);
  }

  /** Returns the offset of the next intact frame of at least {@code minHeight}, or -1. */
  private long findNextFrame(long fromOffset, long minHeight) throws IOException {
    long length = file.getLength();
    for (long start = fromOffset; start < length; start += WINDOW_BYTES) {
      ByteBuffer window =
          readWindow(start, (int) Math.min(length - start, WINDOW_BYTES + FRAME_HEADER_BYTES));
      for (int index = 0; index + FRAME_HEADER_BYTES <= window.limit(); index++) {
        long height = window.getLong(index + 8);
        if (height >= minHeight
            && height < firstHeight + MAX_RECORD_COUNT
            && findPayload(start + index, height) != null) {
          return start + index;
        }
      }
    }
    return -1;
  }

  private ByteBuffer readWindow(long offset, int byteCount) {
    return ByteBuffer.wrap(
        file.readRange(
            offset,
            byteCount,
            failedOffset -> lastFailedOffset = Math.max(lastFailedOffset, failedOffset)));
  }

  /** Like {@link #readPayload}, but a failed read counts as a damaged frame. */
  private byte @Nullable [] findPayload(long offset, long height) {
    try {
      return readPayload(offset, height);
    } catch (IOException _) {
      lastFailedOffset = Math.max(lastFailedOffset, offset);
      return null;
    }
  }

  /**
   * Copies the file to {@code target}, with invalid bytes for its unreadable pages. Returns whether
   * every read succeeded.
   */
  boolean copyTo(Path target) throws IOException {
    return file.copyTo(target).isEmpty();
  }

  public long getLength() throws IOException {
    return file.getLength();
  }

  /**
   * Returns whether the file ends, from {@code offset} on, with exactly the footer of these
   * offsets.
   */
  public boolean hasFooter(long offset, int[] offsets, int count) throws IOException {
    byte[] footer = encodeFooter(offsets, count);
    return file.getLength() - offset == footer.length
        && Arrays.equals(readBytes(offset, footer.length).array(), footer);
  }

  /**
   * Returns whether the first {@code length} bytes end at {@code offset} or inside a frame that
   * starts there. A frame that the footer lists is damaged, not incomplete.
   */
  public boolean hasIncompleteFrame(long offset, long height, long length) throws IOException {
    if (length - offset < FRAME_HEADER_BYTES) {
      return true;
    }
    ByteBuffer header = readBytes(offset, FRAME_HEADER_BYTES);
    return header.getLong(8) == height
        && header.getInt(4) > length - offset - FRAME_HEADER_BYTES
        && ((readSealedOffset(height) != offset && findNextFrame(offset, height + 1) < 0)
            || file.getLength() > length);
  }

  private ByteBuffer readBytes(long offset, int byteCount) throws IOException {
    return ByteBuffer.wrap(file.readBytes(offset, byteCount));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
