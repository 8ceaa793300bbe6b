package coop.cirrane.node.api;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.node.disk.AppendLog;
import coop.cirrane.node.disk.AppendLogReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The file of the {@link SubmissionStore}. It records no removal, since submitting a settled input
 * again changes nothing. One thread uses it.
 */
final class SubmissionLog implements AutoCloseable {
  /** The file is rewritten when it exceeds twice its size after the last rewrite by this much. */
  static final int REWRITE_BYTES = 8 << 20;

  private final Path file;

  /** Null until this process writes. */
  private @Nullable AppendLog log;

  private long rewrittenByteCount;

  SubmissionLog(Path file) {
    this.file = file;
  }

  List<StoredSubmission> readSubmissions() throws IOException {
    try {
      return AppendLogReader.readRecords(file).stream()
          .map(bytes -> ByteReader.decode(bytes, StoredSubmission::read))
          .toList();
    } catch (DecodingException e) {
      throw new IOException(file + " holds an invalid submission: " + e.getMessage(), e);
    }
  }

  /**
   * Returns when {@code added} is durable. {@code listPending} includes those of them that are
   * still pending.
   */
  void appendSubmissions(List<StoredSubmission> added, Supplier<List<StoredSubmission>> listPending)
      throws IOException {
    if (log != null && log.getByteCount() < 2 * rewrittenByteCount + REWRITE_BYTES) {
      log.append(added);
    } else {
      log =
          log == null ? AppendLog.create(file, listPending.get()) : log.replace(listPending.get());
      rewrittenByteCount = log.getByteCount();
    }
  }

  /**
   * Requires that no submission is pending. It spares the next start the records of an earlier
   * process.
   */
  void deleteIfInherited() throws IOException {
    if (log == null) {
      Files.deleteIfExists(file);
    }
  }

  @Override
  public void close() throws IOException {
    if (log != null) {
      log.close();
    }
  }
}
