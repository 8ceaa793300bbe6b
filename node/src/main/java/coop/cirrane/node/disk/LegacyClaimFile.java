package coop.cirrane.node.disk;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A claim file of the releases up to 0.3.0. It holds records of length, CRC-32C and chunk, and ends
 * at its first invalid one. A {@link LastPage} repairs a torn append.
 */
final class LegacyClaimFile implements RecordSource, Closeable {
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  private final Path file;
  private final PageReader reader;
  private long offset;

  private LegacyClaimFile(Path file) throws IOException {
    this.file = file;
    reader = new PageReader(file);
  }

  /** Moves the chunks of {@code file}, if it exists, to the log {@code target}. */
  static void convertFile(Path file, Path target) throws IOException {
    Path copyFile = file.resolveSibling(LastPage.FILE_NAME + "-" + file.getFileName());
    if (!Files.notExists(file)) {
      Optional<LastPage> copy = LastPage.readCopy(copyFile);
      if (copy.isPresent()) {
        copy.get().repairTornAppend((_, version) -> scanChecksums(version));
      }
      try (LegacyClaimFile source = new LegacyClaimFile(file)) {
        AppendLog.create(target, Iterables.transform(source.asIterable(), AppendLog::toRecord))
            .close();
      }
      Files.delete(file);
      DurableFiles.syncParent(file); // A second conversion would drop the later chunks.
    }
    Files.deleteIfExists(copyFile);
  }

  private static Set<?> scanChecksums(Path file) throws IOException {
    try (LegacyClaimFile source = new LegacyClaimFile(file)) {
      return Streams.mapWithIndex(
              Streams.stream(source.asIterable()),
              (chunk, index) -> Map.entry(index, Checksums.computeCrc32c(ByteBuffer.wrap(chunk))))
          .collect(toImmutableSet());
    }
  }

  @Override
  public byte @Nullable [] readRecord() throws IOException {
    try {
      long availableByteCount = reader.getLength() - offset - RECORD_HEADER_BYTES;
      if (availableByteCount <= 0) {
        return null;
      }
      ByteBuffer header = ByteBuffer.wrap(reader.readBytes(offset, RECORD_HEADER_BYTES));
      int length = header.getInt();
      if (length <= 0 || length > availableByteCount) {
        return null;
      }
      byte[] chunk = reader.readBytes(offset + RECORD_HEADER_BYTES, length);
      offset += RECORD_HEADER_BYTES + length;
      return header.getInt() == Checksums.computeCrc32c(ByteBuffer.wrap(chunk)) ? chunk : null;
    } catch (IOException e) {
      throw new IOException(PageReader.formatReadError(file), e);
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
