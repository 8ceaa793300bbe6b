package coop.cirrane.node.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.node.objectstore.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node keeps of a segment that it has moved to its archive: enough to find a record, and to
 * authenticate each piece that it fetches.
 */
public record SegmentReference(
    long firstHeight, int recordCount, int byteCount, List<Digest> pieceHashes)
    implements Encodable {
  /** The subdirectory of the segments that holds the references, and {@link #URL_FILE}. */
  public static final String DIRECTORY = "archived";

  /** Tells a reader of the data directory where the archive is. */
  public static final String URL_FILE = "url";

  /** A segment ends with the record that passes its size limit, so this leaves much slack. */
  public static final int MAX_BYTE_COUNT = 256 << 20;

  /** A divisor of {@link ObjectStore#RANGE_BYTES}. */
  static final int PIECE_BYTES = 256 << 10;

  private static final int FORMAT_VERSION = 1;
  private static final Pattern NAME = Pattern.compile("[0-9]{16}\\.ref");
  private static final Logger LOG = LoggerFactory.getLogger(SegmentReference.class);

  public SegmentReference {
    checkArgument(
        firstHeight >= 1
            && recordCount >= 1
            && byteCount >= 8 + 4L * recordCount
            && pieceHashes.size() == Math.ceilDiv(byteCount, PIECE_BYTES),
        "a segment of %s bytes cannot have %s records and %s pieces",
        byteCount,
        recordCount,
        pieceHashes.size());
  }

  /** Requires a sealed file of {@code recordCount} records. */
  public static SegmentReference create(Path file, long firstHeight, int recordCount)
      throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return new SegmentReference(
          firstHeight, recordCount, Math.toIntExact(Files.size(file)), hashPieces(input));
    }
  }

  private static List<Digest> hashPieces(InputStream input) throws IOException {
    List<Digest> hashes = new ArrayList<>();
    for (byte[] piece = input.readNBytes(PIECE_BYTES);
        piece.length > 0;
        piece = input.readNBytes(PIECE_BYTES)) {
      hashes.add(Digest.hash(piece));
    }
    return hashes;
  }

  /**
   * Reads the whole object, without using the local disk. {@code onRead} gets the size of each
   * part.
   */
  public boolean matchesObject(ObjectStore store, IntConsumer onRead) throws IOException {
    List<Digest> hashes = new ArrayList<>();
    for (int offset = 0; offset <= byteCount; offset += ObjectStore.RANGE_BYTES) {
      byte[] bytes = store.readRange(getObjectName(), offset, ObjectStore.RANGE_BYTES);
      onRead.accept(bytes.length);
      hashes.addAll(hashPieces(new ByteArrayInputStream(bytes)));
    }
    return hashes.equals(pieceHashes);
  }

  public long getEndHeight() {
    return firstHeight + recordCount;
  }

  public String getObjectName() {
    return SegmentFile.formatName(firstHeight);
  }

  public static SegmentReference read(ByteReader reader) {
    checkArgument(
        reader.readByte() == FORMAT_VERSION, "the reference's version must be %s", FORMAT_VERSION);
    return new SegmentReference(
        reader.readLong(),
        reader.readCount(SegmentFile.MAX_RECORD_COUNT),
        reader.readCount(MAX_BYTE_COUNT),
        reader.readList(MAX_BYTE_COUNT / PIECE_BYTES, Digest::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeLong(firstHeight)
        .writeCount(recordCount)
        .writeCount(byteCount)
        .writeList(pieceHashes);
  }

  private static Path getPath(Path directory, long firstHeight) {
    return directory.resolve(String.format(Locale.ROOT, "%016d.ref", firstHeight));
  }

  void saveFile(Path directory) throws IOException {
    byte[] content = encode();
    DurableFiles.replace(
        getPath(directory, firstHeight), Bytes.concat(content, Digest.hash(content).toBytes()));
  }

  /**
   * Returns empty for a missing or damaged file. Its blocks then count as lost, and are repaired.
   */
  public static Optional<SegmentReference> loadFile(Path directory, long firstHeight) {
    Path file = getPath(directory, firstHeight);
    try {
      byte[] bytes = Files.readAllBytes(file);
      int length = bytes.length - Digest.LENGTH;
      checkArgument(
          length > 0
              && Digest.hash(bytes, 0, length)
                  .equals(Digest.fromBytes(Arrays.copyOfRange(bytes, length, bytes.length))),
          "it fails its checksum");
      return Optional.of(ByteReader.decode(Arrays.copyOf(bytes, length), SegmentReference::read));
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Cannot read {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  public static NavigableSet<Long> listFirstHeights(Path directory) throws IOException {
    NavigableSet<Long> heights = new TreeSet<>();
    for (Path file :
        Files.isDirectory(directory) ? MoreFiles.listFiles(directory) : List.<Path>of()) {
      if (NAME.matcher(file.getFileName().toString()).matches()) {
        heights.add(SegmentFile.parseFirstHeight(file));
      }
    }
    return heights;
  }
}
