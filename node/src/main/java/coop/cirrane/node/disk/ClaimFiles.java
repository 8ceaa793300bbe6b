package coop.cirrane.node.disk;

import coop.cirrane.consensus.host.ClaimChunk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The two generations of the claim log, and the file of pending claims. A file holds records of
 * length, CRC-32C and chunk, and ends at its first invalid one. Each chunk starts with its format
 * version. One thread owns an instance.
 */
public final class ClaimFiles implements AutoCloseable {
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  private final Path previousFile;
  private final AppendFile current;
  private final AppendFile pending;
  private List<byte[]> storedChunks = new ArrayList<>();

  /** A file that is open for appends. */
  private static final class AppendFile {
    final Path path;
    FileChannel channel;
    long endOffset;
    boolean isDirty;

    /** Drops what follows {@code chunks}, which are the valid content of the file. */
    AppendFile(Path path, List<byte[]> chunks) throws IOException {
      this.path = path;
      endOffset = chunks.stream().mapToLong(chunk -> RECORD_HEADER_BYTES + chunk.length).sum();
      channel = openChannel().truncate(endOffset);
    }

    private FileChannel openChannel() throws IOException {
      return FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Follows a rename that has removed or replaced the file. */
    void reopen() throws IOException {
      channel.close();
      channel = openChannel();
      endOffset = channel.size();
    }

    void appendChunk(byte[] chunk) throws IOException {
      byte[] record = encodeRecord(chunk);
      DurableFiles.writeFully(channel, ByteBuffer.wrap(record), endOffset);
      endOffset += record.length;
      isDirty = true;
    }

    void sync() throws IOException {
      if (isDirty) {
        channel.force(false);
        isDirty = false;
      }
    }
  }

  public ClaimFiles(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    previousFile = directory.resolve("previous");
    storedChunks.addAll(readChunks(previousFile));
    current = openFile(directory.resolve("current"));
    pending = openFile(directory.resolve("pending"));
    DurableFiles.sync(directory);
  }

  private AppendFile openFile(Path path) throws IOException {
    List<byte[]> chunks = readChunks(path);
    storedChunks.addAll(chunks);
    return new AppendFile(path, chunks);
  }

  /** Returns the chunks of earlier processes, oldest first, and keeps no reference to them. */
  public List<byte[]> takeStoredChunks() {
    List<byte[]> chunks = storedChunks;
    storedChunks = List.of();
    return chunks;
  }

  private static List<byte[]> readChunks(Path file) throws IOException {
    return Files.exists(file) ? decodeChunks(ByteBuffer.wrap(Files.readAllBytes(file))) : List.of();
  }

  static List<byte[]> decodeChunks(ByteBuffer content) {
    List<byte[]> chunks = new ArrayList<>();
    while (content.remaining() >= RECORD_HEADER_BYTES) {
      int length = content.getInt();
      int checksum = content.getInt();
      if (length <= 0 || length > content.remaining()) {
        break;
      }
      byte[] chunk = new byte[length];
      content.get(chunk);
      if (checksum != Checksums.computeCrc32c(ByteBuffer.wrap(chunk))) {
        break;
      }
      chunks.add(chunk);
    }
    return chunks;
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
      current.sync();
      Files.move(current.path, previousFile, StandardCopyOption.ATOMIC_MOVE);
      current.reopen();
      DurableFiles.syncParent(current.path);
    }
    (chunk.target() == ClaimChunk.Target.PENDING ? pending : current).appendChunk(chunk.bytes());
  }

  /** Makes the held claims durable first, since they include some that were pending. */
  public void replacePending(byte[] chunk) throws IOException {
    current.sync();
    DurableFiles.replace(pending.path, encodeRecord(chunk));
    pending.reopen();
  }

  public void sync() throws IOException {
    current.sync();
    pending.sync();
  }

  @Override
  public void close() throws IOException {
    try (var _ = current.channel) {
      pending.channel.close();
    }
  }
}
