package coop.cirrane.node.disk;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import coop.cirrane.consensus.host.ClaimChunk;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The two generations of the claim log, and the file of pending claims. A file holds records of
 * length, CRC-32C and chunk, and ends at its first invalid one. Each chunk starts with its format
 * version. One thread owns an instance.
 */
public final class ClaimFiles implements AutoCloseable {
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int PAGE_BYTES = 1 << 20;

  private final Path previousFile;
  private final AppendFile current;
  private final AppendFile pending;
  private List<Path> unreadFiles;

  /** A file that is open for appends. */
  private static final class AppendFile implements AutoCloseable {
    final Path path;
    final Path pageCopyFile;
    FileChannel channel;
    long endOffset;
    boolean isDirty;
    boolean isLastPageCopied;

    /** Repairs a torn page, and drops what follows the valid records of the file. */
    AppendFile(Path path) throws IOException {
      this.path = path;
      pageCopyFile = path.resolveSibling(LastPage.FILE_NAME + "-" + path.getFileName());
      LastPage copy = null;
      IOException copyFailure = null;
      try {
        copy = LastPage.readCopyOrThrow(pageCopyFile).orElse(null);
      } catch (IOException e) {
        copyFailure = e;
      }
      if (copy != null) {
        copy.repairTornAppend((_, version) -> scanChecksums(version));
      }
      for (byte[] chunk : readChunks(path)) {
        endOffset += RECORD_HEADER_BYTES + chunk.length;
      }
      // A power loss tears the copy or the file, never both.
      if (copyFailure != null && endOffset < path.toFile().length()) {
        throw new UncheckedIOException(UnreadablePages.formatReadError(pageCopyFile), copyFailure);
      }
      channel = openChannel().truncate(endOffset);
      channel.force(true);
      deletePageCopy(); // It can lack a loaded chunk.
    }

    /** Without a copy, a start takes every page as synced. The next append writes a new one. */
    void deletePageCopy() throws IOException {
      sync();
      Files.deleteIfExists(pageCopyFile);
      isLastPageCopied = false;
    }

    private FileChannel openChannel() throws IOException {
      return FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Follows a rename that has removed or replaced the file. */
    void reopen() throws IOException {
      channel.close();
      channel = openChannel();
      endOffset = channel.size();
      isDirty = false;
      isLastPageCopied = false;
    }

    void appendChunk(byte[] chunk) throws IOException {
      copyLastPage();
      isDirty = true;
      byte[] record = encodeRecord(chunk);
      DurableFiles.writeFully(channel, ByteBuffer.wrap(record), endOffset);
      endOffset += record.length;
    }

    void sync() throws IOException {
      if (isDirty) {
        channel.force(false);
        isDirty = false;
        isLastPageCopied = false;
      }
    }

    /** Saves the records in the page that the next append rewrites. */
    void copyLastPage() throws IOException {
      if (!isLastPageCopied) {
        LastPage.readPage(path, endOffset).writeCopy(pageCopyFile.getFileName().toString());
      }
      isLastPageCopied = true;
    }

    @Override
    public void close() throws IOException {
      try (var _ = channel) {
        deletePageCopy(); // No write is left that could tear.
      }
    }
  }

  public ClaimFiles(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    previousFile = directory.resolve("previous");
    if (UnreadablePages.isUnreadable(previousFile)) {
      throw new IOException(UnreadablePages.formatReadError(previousFile));
    }
    current = new AppendFile(directory.resolve("current"));
    pending = new AppendFile(directory.resolve("pending"));
    unreadFiles = List.of(previousFile, current.path, pending.path);
    DurableFiles.sync(directory);
  }

  /**
   * Returns the chunks of earlier processes once, oldest first. The iteration reads the files, so
   * it must precede any write.
   */
  public Iterable<byte[]> takeStoredChunks() {
    Iterable<byte[]> chunks =
        Iterables.concat(Lists.transform(unreadFiles, ClaimFiles::readChunks));
    unreadFiles = List.of();
    return chunks;
  }

  private static Set<?> scanChecksums(Path file) {
    return Streams.mapWithIndex(
            Streams.stream(readChunks(file)),
            (chunk, index) -> Map.entry(index, Checksums.computeCrc32c(ByteBuffer.wrap(chunk))))
        .collect(toImmutableSet());
  }

  /** Holds one page of the file in memory at a time. */
  private static Iterable<byte[]> readChunks(Path file) {
    return () ->
        new AbstractIterator<>() {
          private final Deque<byte[]> page = new ArrayDeque<>();
          private long offset;

          @Override
          protected byte @Nullable [] computeNext() {
            if (page.isEmpty() && !Files.notExists(file)) {
              page.addAll(readPage(file, offset));
            }
            if (page.isEmpty()) {
              return endOfData();
            }
            offset += RECORD_HEADER_BYTES + page.getFirst().length;
            return page.removeFirst();
          }
        };
  }

  /** Returns the valid chunks from {@code startOffset} on, until they reach {@link #PAGE_BYTES}. */
  private static List<byte[]> readPage(Path file, long startOffset) {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      long fileSize = Files.size(file);
      input.skipNBytes(startOffset);
      List<byte[]> chunks = new ArrayList<>();
      long offset = startOffset;
      while (offset - startOffset < PAGE_BYTES && fileSize - offset >= RECORD_HEADER_BYTES) {
        int length = input.readInt();
        int checksum = input.readInt();
        offset += (long) RECORD_HEADER_BYTES + length;
        if (length <= 0 || offset > fileSize) {
          break;
        }
        byte[] chunk = new byte[length];
        input.readFully(chunk);
        if (checksum != Checksums.computeCrc32c(ByteBuffer.wrap(chunk))) {
          break;
        }
        chunks.add(chunk);
      }
      return chunks;
    } catch (IOException e) {
      throw new UncheckedIOException(UnreadablePages.formatReadError(file), e);
    }
  }

  private static byte[] encodeRecord(byte[] chunk) {
    return ByteBuffer.allocate(RECORD_HEADER_BYTES + chunk.length)
        .putInt(chunk.length)
        .putInt(Checksums.computeCrc32c(ByteBuffer.wrap(chunk)))
        .put(chunk)
        .array();
  }

  /** The chunk is durable after the next {@link #sync}. */
  public void append(ClaimChunk chunk) throws IOException {
    if (chunk.target() == ClaimChunk.Target.NEW_GENERATION) {
      current.deletePageCopy();
      Files.move(current.path, previousFile, StandardCopyOption.ATOMIC_MOVE);
      current.reopen();
      DurableFiles.syncParent(current.path);
    }
    (chunk.target() == ClaimChunk.Target.PENDING ? pending : current).appendChunk(chunk.bytes());
  }

  /** Makes the held claims durable first, since they include some that were pending. */
  public void replacePending(byte[] chunk) throws IOException {
    current.sync();
    pending.deletePageCopy();
    DurableFiles.replace(pending.path, encodeRecord(chunk));
    pending.reopen();
  }

  public void sync() throws IOException {
    current.sync();
    pending.sync();
    current.copyLastPage();
    pending.copyLastPage();
  }

  @Override
  public void close() throws IOException {
    try (var _ = current) {
      pending.close();
    }
  }
}
