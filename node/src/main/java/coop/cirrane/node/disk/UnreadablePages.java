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
import java.util.LongSummaryStatistics;
import java.util.function.LongConsumer;

/**
 * Turns pages whose read fails into invalid bytes, so that a log recovers from both in one way. A
 * disk reports a torn or damaged sector as EIO. See journal/unreadable-torn-page.md.
 */
public final class UnreadablePages {
  private static final int PAGE_BYTES = DoublewriteRecord.PAGE_BYTES;
  private static final int WINDOW_BYTES = 1 << 20;

  /** Zeros would pass for the unwritten end of a signing journal. */
  private static final byte FILL_BYTE = (byte) 0xff;

  private UnreadablePages() {}

  /** Reads a range of {@code file}, with {@link #FILL_BYTE} for each page whose read fails. */
  public static byte[] readRange(RandomAccessFile file, long offset, int byteCount) {
    return readRange(file, offset, byteCount, _ -> {});
  }

  private static byte[] readRange(
      RandomAccessFile file, long offset, int byteCount, LongConsumer onUnreadableOffset) {
    byte[] bytes = new byte[byteCount];
    for (int start = 0; start < byteCount; ) {
      int end = (int) Math.min(byteCount, start + PAGE_BYTES - (offset + start) % PAGE_BYTES);
      try {
        file.seek(offset + start);
        file.readFully(bytes, start, end - start);
      } catch (IOException _) {
        Arrays.fill(bytes, start, end, FILL_BYTE);
        onUnreadableOffset.accept(offset + start);
      }
      start = end;
    }
    return bytes;
  }

  /**
   * Writes all of {@code file}, as {@link #readRange} returns it, to {@code target}.
   *
   * @return the offset of the first unreadable page, or {@link Long#MAX_VALUE}
   */
  public static long copyFile(RandomAccessFile file, Path target) throws IOException {
    long length = file.length();
    LongSummaryStatistics unreadableOffsets = new LongSummaryStatistics();
    try (OutputStream output = Files.newOutputStream(target)) {
      for (long start = 0; start < length; start += WINDOW_BYTES) {
        int byteCount = (int) Math.min(length - start, WINDOW_BYTES);
        output.write(readRange(file, start, byteCount, unreadableOffsets));
      }
    }
    return unreadableOffsets.getMin();
  }

  /** Returns whether {@code file} exists and a read of it fails. */
  static boolean isUnreadable(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      ByteStreams.exhaust(input);
      return false;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  /** Returns the message of a start that stops because the read error can be transient. */
  static String formatReadError(Path file) {
    return "cannot read "
        + file
        + ", which can hold synced records (start again; if that fails, see \"Read errors\" in"
        + " docs/operators/storage.md)";
  }
}
