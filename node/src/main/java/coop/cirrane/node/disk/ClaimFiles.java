package coop.cirrane.node.disk;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.ClaimChunk;
import coop.cirrane.core.codec.Encodable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The two generations of the claim log, and the file of pending claims. Each is an {@link
 * AppendLog} of chunks, which start with their format version. One thread owns an instance.
 */
public final class ClaimFiles implements AutoCloseable {
  /**
   * A busy node syncs a few hundred bytes over 100 times a second, so padding would be 97% of a
   * generation. A file is rewritten once it exceeds this, plus four times its chunks.
   */
  private static final int MAX_PADDING_BYTES = 8 << 20;

  private final Path previousFile;
  private final ChunkFile current;
  private final ChunkFile pending;
  private final Deque<Path> unreadFiles;
  private @Nullable AppendLogReader reader;

  /** A log, and the chunks of its next append. */
  private static final class ChunkFile implements AutoCloseable {
    final Path path;
    final List<byte[]> unsyncedChunks = new ArrayList<>();
    AppendLog log;

    /** The size of the file without the padding of its appends. */
    long compactByteCount;

    ChunkFile(Path path) throws IOException {
      this.path = path;
      log = Files.notExists(path) ? AppendLog.create(path, List.of()) : rewriteFile(path);
      compactByteCount = log.getByteCount();
    }

    private static AppendLog rewriteFile(Path path) throws IOException {
      try (AppendLogReader stored = new AppendLogReader(path)) {
        return AppendLog.create(
            path, Iterables.transform(stored.asIterable(), AppendLog::toRecord));
      }
    }

    void replaceChunks(List<Encodable> chunks) throws IOException {
      unsyncedChunks.clear();
      log.close();
      log = AppendLog.create(path, chunks);
      compactByteCount = log.getByteCount();
    }

    void sync() throws IOException {
      if (unsyncedChunks.isEmpty()) {
        return;
      }
      log.append(Lists.transform(unsyncedChunks, AppendLog::toRecord));
      compactByteCount += unsyncedChunks.stream().mapToLong(chunk -> chunk.length).sum();
      unsyncedChunks.clear();
      if (log.getByteCount() > MAX_PADDING_BYTES + 4 * compactByteCount) {
        log.close();
        log = rewriteFile(path);
        compactByteCount = log.getByteCount();
      }
    }

    @Override
    public void close() throws IOException {
      try (var _ = log) {
        sync();
      }
    }
  }

  public ClaimFiles(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    previousFile = convertFile(directory, "previous");
    current = new ChunkFile(convertFile(directory, "current"));
    pending = new ChunkFile(convertFile(directory, "pending"));
    unreadFiles = new ArrayDeque<>(List.of(previousFile, current.path, pending.path));
    unreadFiles.removeIf(Files::notExists);
  }

  /** Returns the path of the log {@code name}, which then holds any file of an earlier release. */
  private static Path convertFile(Path directory, String name) throws IOException {
    Path file = directory.resolve(name + ".log");
    LegacyClaimFile.convertFile(directory.resolve(name), file);
    return file;
  }

  /**
   * Returns the chunks of earlier processes once, oldest first. The iteration reads the files, so
   * it must precede any write.
   */
  public Iterable<byte[]> takeStoredChunks() {
    RecordSource source = this::readStoredChunk;
    return source.asIterable();
  }

  private byte @Nullable [] readStoredChunk() throws IOException {
    while (reader != null || !unreadFiles.isEmpty()) {
      if (reader == null) {
        reader = new AppendLogReader(unreadFiles.remove());
      }
      byte[] chunk = reader.readRecord();
      if (chunk != null) {
        return chunk;
      }
      reader.close();
      reader = null;
    }
    return null;
  }

  /** The chunk is durable after the next {@link #sync}. */
  public void append(ClaimChunk chunk) throws IOException {
    if (chunk.target() == ClaimChunk.Target.NEW_GENERATION) {
      current.sync();
      Files.move(current.path, previousFile, StandardCopyOption.ATOMIC_MOVE);
      current.replaceChunks(List.of());
    }
    ChunkFile target = chunk.target() == ClaimChunk.Target.PENDING ? pending : current;
    target.unsyncedChunks.add(chunk.bytes());
  }

  /** Makes the held claims durable first, since they include some that were pending. */
  public void replacePending(byte[] chunk) throws IOException {
    current.sync();
    pending.replaceChunks(List.of(AppendLog.toRecord(chunk)));
  }

  public void sync() throws IOException {
    current.sync();
    pending.sync();
  }

  @Override
  public void close() throws IOException {
    try (var _ = reader;
        current) {
      pending.close();
    }
  }
}
