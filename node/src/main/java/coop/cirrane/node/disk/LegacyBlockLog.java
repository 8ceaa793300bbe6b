package coop.cirrane.node.disk;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Converts the block log of the releases up to 0.3.0. A segment {@code *.log} holds a version byte,
 * a salt, and records of length, CRC-32C and block. The checksum covers the salt. A {@link
 * LastPage} repairs a torn append. A directory {@code unrepaired-*} holds a page copy that a start
 * could not read, with the segments of that time.
 */
final class LegacyBlockLog {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  private LegacyBlockLog() {}

  /** Moves the blocks to new files. An interrupted call can leave a block in two files. */
  static void convertFiles(Path directory, Supplier<Path> createTarget) throws IOException {
    Path copyFile = directory.resolve(LastPage.FILE_NAME);
    Optional<LastPage> copy = LastPage.readCopy(copyFile);
    if (copy.isPresent()) {
      copy.get().repairTornAppend((_, version) -> scanRecords(version));
    }
    for (Path path : MoreFiles.listFiles(directory)) {
      String name = path.getFileName().toString();
      if (name.startsWith("unrepaired-")) {
        convertFiles(path, createTarget);
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      } else if (name.endsWith(".log")) {
        List<byte[]> records = decodeSegment(PageReader.readAllBytes(path));
        AppendLog.create(createTarget.get(), Lists.transform(records, AppendLog::toRecord)).close();
        Files.delete(path);
      }
    }
    Files.deleteIfExists(copyFile);
  }

  private static Set<ByteBuffer> scanRecords(Path file) throws IOException {
    return Set.copyOf(
        Lists.transform(decodeSegment(PageReader.readAllBytes(file)), ByteBuffer::wrap));
  }

  /** Returns the records before the first invalid one. */
  static List<byte[]> decodeSegment(byte[] content) {
    ByteBuffer segment = ByteBuffer.wrap(content);
    List<byte[]> records = new ArrayList<>();
    if (segment.remaining() < HEADER_BYTES || segment.get() != FORMAT_VERSION) {
      return records;
    }
    byte[] salt = Longs.toByteArray(segment.getLong());
    while (segment.remaining() >= RECORD_HEADER_BYTES) {
      int length = segment.getInt();
      int checksum = segment.getInt();
      if (length <= 0 || length > segment.remaining()) {
        break;
      }
      byte[] record = new byte[length];
      segment.get(record);
      if (checksum != Checksums.computeCrc32c(ByteBuffer.wrap(salt), ByteBuffer.wrap(record))) {
        break;
      }
      records.add(record);
    }
    return records;
  }
}
