package coop.cirrane.node.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file beside a signing journal that holds the {@link DoublewriteRecord} of its last append.
 */
final class DoublewriteFile implements AutoCloseable {
  private final Path file;
  private @Nullable FileChannel channel;

  /** Covers the journal before {@link #pageOffset}. */
  private final CRC32C prefixChecksum = new CRC32C();

  private int pageOffset;

  /** The journal from {@link #pageOffset} to the end of its last line. */
  private byte[] lastPage = new byte[0];

  DoublewriteFile(Path journalFile) {
    file = getPath(journalFile);
  }

  static Path getPath(Path journalFile) {
    return journalFile.resolveSibling(journalFile.getFileName() + ".doublewrite");
  }

  Optional<DoublewriteRecord> readRecord() throws IOException {
    try {
      return DoublewriteRecord.decodeRecord(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** Durably removes the record, once the journal has been replaced by {@code journalContent}. */
  void clearRecord(byte[] journalContent) throws IOException {
    byte[] zeroPage = new byte[DoublewriteRecord.PAGE_BYTES];
    if (channel == null) {
      DurableFiles.replace(file, zeroPage);
      channel = FileChannel.open(file, StandardOpenOption.WRITE);
    } else {
      writeDurably(zeroPage);
    }
    prefixChecksum.reset();
    pageOffset = 0;
    advancePage(journalContent);
  }

  /** Syncs the record of an append of {@code line} and {@code paddingLength} zeros. */
  void writeRecord(byte[] line, int paddingLength, long journalSize) throws IOException {
    byte[] pages = Bytes.concat(lastPage, line);
    writeDurably(
        new DoublewriteRecord(
                Math.toIntExact(journalSize),
                pageOffset,
                (int) prefixChecksum.getValue(),
                Arrays.copyOf(pages, pages.length + paddingLength))
            .toBytes());
    advancePage(pages);
  }

  /** Moves {@link #pageOffset} past the full pages of {@code content}, which starts there. */
  private void advancePage(byte[] content) {
    int fullLength = content.length - content.length % DoublewriteRecord.PAGE_BYTES;
    prefixChecksum.update(content, 0, fullLength);
    pageOffset += fullLength;
    lastPage = Arrays.copyOfRange(content, fullLength, content.length);
  }

  private void writeDurably(byte[] content) throws IOException {
    FileChannel output = requireNonNull(channel, "writeRecord requires an earlier clearRecord");
    DurableFiles.writeFully(output, ByteBuffer.wrap(content), 0);
    output.force(false);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }
}
