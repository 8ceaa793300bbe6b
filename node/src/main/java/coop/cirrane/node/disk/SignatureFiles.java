package coop.cirrane.node.disk;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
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
 * The two generations of the log of held signatures. Each is an {@link AppendLog} of chunks, which
 * start with their format version. One thread owns an instance.
 */
public final class SignatureFiles implements AutoCloseable {
  /**
   * Most appends are a few hundred bytes, padded to two pages. A file is rewritten once it exceeds
   * this, plus four times its chunks.
   */
  private static final int MAX_PADDING_BYTES = 1 << 20;

  private final Path previousFile;
  private final Path currentFile;

  /** Only releases up to 0.3.0 wrote it. It goes with the previous generation. */
  private final Path pendingFile;

  private final Deque<Path> unreadFiles = new ArrayDeque<>();
  private final List<byte[]> unsyncedChunks = new ArrayList<>();
  private AppendLog log;

  /** The size of the current file without the padding of its appends. */
  private long compactByteCount;

  private @Nullable AppendLogReader reader;

  public SignatureFiles(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    previousFile = convertFile(directory, "previous");
    currentFile = convertFile(directory, "current");
    pendingFile = convertFile(directory, "pending");
    log =
        Files.notExists(currentFile)
            ? AppendLog.create(currentFile, List.of())
            : rewriteCurrentFile(chunks -> AppendLog.create(currentFile, chunks));
    compactByteCount = log.getByteCount();
    unreadFiles.addAll(List.of(previousFile, pendingFile, currentFile));
    unreadFiles.removeIf(Files::notExists);
  }

  /** Returns the path of the log {@code name}, which then holds any file of an earlier release. */
  private static Path convertFile(Path directory, String name) throws IOException {
    Path file = directory.resolve(name + ".log");
    LegacyClaimFile.convertFile(directory.resolve(name), file);
    return file;
  }

  private interface LogFactory {
    AppendLog createLog(Iterable<Encodable> chunks) throws IOException;
  }

  private AppendLog rewriteCurrentFile(LogFactory factory) throws IOException {
    try (AppendLogReader stored = new AppendLogReader(currentFile)) {
      return factory.createLog(Iterables.transform(stored.asIterable(), AppendLog::toRecord));
    }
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

  /**
   * The chunk is durable after the next {@link #sync}. One that starts a generation repeats what is
   * needed of the dropped one, so it is durable before that goes.
   */
  public void append(byte[] chunk, boolean startsGeneration) throws IOException {
    unsyncedChunks.add(chunk);
    if (startsGeneration) {
      sync();
      log.close();
      Files.deleteIfExists(pendingFile);
      Files.move(currentFile, previousFile, StandardCopyOption.ATOMIC_MOVE);
      log = AppendLog.create(currentFile, List.of(AppendLog.toRecord(chunk)));
      compactByteCount = log.getByteCount();
    }
  }

  public void sync() throws IOException {
    if (unsyncedChunks.isEmpty()) {
      return;
    }
    log.append(Lists.transform(unsyncedChunks, AppendLog::toRecord));
    compactByteCount += unsyncedChunks.stream().mapToLong(chunk -> chunk.length).sum();
    unsyncedChunks.clear();
    if (log.getByteCount() > MAX_PADDING_BYTES + 4 * compactByteCount) {
      log = rewriteCurrentFile(log::replace);
      compactByteCount = log.getByteCount();
    }
  }

  @Override
  public void close() throws IOException {
    try (var _ = reader) {
      try {
        sync();
      } finally {
        log.close();
      }
    }
  }
}
