package coop.cirrane.node.disk;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns pages whose read fails into invalid bytes, so that a log recovers from both in one way. A
 * disk reports a torn or damaged sector as EIO. See journal/unreadable-torn-page.md.
 */
public final class UnreadablePages {
  private static final Logger LOG = LoggerFactory.getLogger(UnreadablePages.class);
  private static final int PAGE_BYTES = DoublewriteRecord.PAGE_BYTES;
  private static final int WINDOW_BYTES = 1 << 20;

  /** Zeros would pass for the unwritten end of a signing journal. */
  private static final byte FILL_BYTE = (byte) 0xff;

  private UnreadablePages() {}

  /** Reads a range of {@code file}, with {@link #FILL_BYTE} for each page whose read fails. */
  public static byte[] readRange(RandomAccessFile file, long offset, int byteCount) {
    byte[] bytes = new byte[byteCount];
    for (int start = 0; start < byteCount; ) {
      int end = (int) Math.min(byteCount, start + PAGE_BYTES - (offset + start) % PAGE_BYTES);
      try {
        file.seek(offset + start);
        file.readFully(bytes, start, end - start);
      } catch (IOException _) {
        Arrays.fill(bytes, start, end, FILL_BYTE);
      }
      start = end;
    }
    return bytes;
  }

  /** Writes all of {@code file}, as {@link #readRange} returns it, to {@code target}. */
  public static void copyFile(RandomAccessFile file, Path target) throws IOException {
    long length = file.length();
    try (OutputStream output = Files.newOutputStream(target)) {
      for (long start = 0; start < length; start += WINDOW_BYTES) {
        output.write(readRange(file, start, (int) Math.min(length - start, WINDOW_BYTES)));
      }
    }
  }

  /**
   * Atomically replaces {@code file} with a readable copy, if it exists and a read fails. A write
   * to a part of an unreadable page would fail too.
   */
  static void replaceFileIfUnreadable(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      ByteStreams.exhaust(input);
      return;
    } catch (NoSuchFileException _) {
      return;
    } catch (IOException e) {
      LOG.warn(
          "Cannot read all of {} ({}); replacing it with its readable pages", file, e.toString());
    }
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      copyFile(input, temporaryFile);
    }
    // The error can be transient, so the original keeps a name.
    Path original = file.resolveSibling(file.getFileName() + ".unreadable");
    try {
      Files.deleteIfExists(original);
      Files.createLink(original, file);
    } catch (IOException e) {
      LOG.warn("Cannot keep {} as {}: {}", file, original, e.toString());
    }
    DurableFiles.renameFile(temporaryFile, file);
  }
}
