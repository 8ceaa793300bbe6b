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
 * The two generations of the claim log. A file holds records of length, CRC-32C and chunk, and ends
 * at its first invalid one. Each chunk starts with its format version. One thread owns an instance.
 */
public final class ClaimFiles implements AutoCloseable {
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  private final Path currentFile;
  private final Path previousFile;
  private List<byte[]> storedChunks = new ArrayList<>();
  private FileChannel channel;
  private long endOffset;

  public ClaimFiles(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    currentFile = directory.resolve("current");
    previousFile = directory.resolve("previous");
    storedChunks.addAll(readChunks(previousFile));
    for (byte[] chunk : readChunks(currentFile)) {
      storedChunks.add(chunk);
      endOffset += RECORD_HEADER_BYTES + chunk.length;
    }
    channel = openCurrentFile().truncate(endOffset);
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

  public void append(ClaimChunk chunk) throws IOException {
    if (chunk.startsGeneration()) {
      channel.close();
      Files.move(currentFile, previousFile, StandardCopyOption.ATOMIC_MOVE);
      channel = openCurrentFile();
      endOffset = 0;
    }
    byte[] bytes = chunk.bytes();
    ByteBuffer record =
        ByteBuffer.allocate(RECORD_HEADER_BYTES + bytes.length)
            .putInt(bytes.length)
            .putInt(Checksums.computeCrc32c(ByteBuffer.wrap(bytes)))
            .put(bytes)
            .flip();
    DurableFiles.writeFully(channel, record, endOffset);
    endOffset += record.capacity();
    if (chunk.needsSync()) {
      channel.force(false);
      if (Files.exists(previousFile)) {
        DurableFiles.sync(previousFile);
      }
      DurableFiles.syncParent(currentFile);
    }
  }

  private FileChannel openCurrentFile() throws IOException {
    return FileChannel.open(currentFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
