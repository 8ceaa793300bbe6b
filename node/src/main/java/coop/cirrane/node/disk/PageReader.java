package coop.cirrane.node.disk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Reads a file, and confines a read error to the pages that cause it. Linux fails the whole folio
 * around a bad sector, and an error can be transient, so each page of a failed read is read again
 * with {@code O_DIRECT}, and then once more without it. See journal/append-log.md.
 *
 * <p>It uses {@link RandomAccessFile}, because an interrupt closes a {@link FileChannel}.
 */
public final class PageReader implements Closeable {
  /** An interrupted write can damage every page that it touches, and no other. */
  public static final int PAGE_BYTES = 4_096;

  private static final int WINDOW_BYTES = 1 << 20;

  /** Zeros would pass for the unwritten end of a log. */
  private static final byte FILL_BYTE = (byte) 0xff;

  private final Path path;
  private final RandomAccessFile file;

  public PageReader(Path path) throws IOException {
    this.path = path;
    file = new RandomAccessFile(path.toFile(), "r");
  }

  /** Returns the content of {@code path}, or throws if a page is unreadable. */
  static byte[] readAllBytes(Path path) throws IOException {
    try (PageReader reader = new PageReader(path)) {
      return reader.readBytes(0, Math.toIntExact(reader.getLength()));
    } catch (IOException e) {
      throw new IOException(formatReadError(path) + ": " + e.getMessage(), e);
    }
  }

  /** Returns the message of a start that stops because the read error can be transient. */
  static String formatReadError(Path path) {
    return "cannot read "
        + path
        + ", which can hold synced records (start again; if that fails, see \"Read errors\" in"
        + " docs/operators/storage.md)";
  }

  public long getLength() throws IOException {
    return file.length();
  }

  /** Returns a range of the file, or throws if one of its pages is unreadable. */
  public byte[] readBytes(long offset, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    try {
      readBuffered(offset, bytes, 0, byteCount);
    } catch (EOFException e) {
      throw e;
    } catch (IOException e) {
      List<Long> unreadableOffsets = new ArrayList<>();
      readEachPage(offset, bytes, unreadableOffsets::add);
      if (!unreadableOffsets.isEmpty()) {
        throw e;
      }
    }
    return bytes;
  }

  /** Returns a range of the file, with {@link #FILL_BYTE} for each unreadable page. */
  public byte[] readRange(long offset, int byteCount, LongConsumer onUnreadableOffset) {
    byte[] bytes = new byte[byteCount];
    try {
      readBuffered(offset, bytes, 0, byteCount);
    } catch (IOException _) {
      readEachPage(offset, bytes, onUnreadableOffset);
    }
    return bytes;
  }

  /**
   * Writes the whole file, as {@link #readRange} returns it, to {@code target}.
   *
   * @return the offsets of the unreadable pages, ascending
   */
  public List<Long> copyTo(Path target) throws IOException {
    long length = getLength();
    List<Long> unreadableOffsets = new ArrayList<>();
    try (OutputStream output = Files.newOutputStream(target)) {
      for (long start = 0; start < length; start += WINDOW_BYTES) {
        int byteCount = (int) Math.min(length - start, WINDOW_BYTES);
        output.write(readRange(start, byteCount, unreadableOffsets::add));
      }
    }
    return unreadableOffsets;
  }

  private void readEachPage(long offset, byte[] bytes, LongConsumer onUnreadableOffset) {
    for (int start = 0; start < bytes.length; ) {
      int end = (int) Math.min(bytes.length, start + PAGE_BYTES - (offset + start) % PAGE_BYTES);
      try {
        retryPage(offset + start, bytes, start, end - start);
      } catch (IOException _) {
        Arrays.fill(bytes, start, end, FILL_BYTE);
        onUnreadableOffset.accept(offset + start);
      }
      start = end;
    }
  }

  private void retryPage(long offset, byte[] bytes, int start, int byteCount) throws IOException {
    int skippedCount = (int) (offset % PAGE_BYTES);
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, getDirectOption())) {
      ByteBuffer page = arena.allocate(PAGE_BYTES, PAGE_BYTES).asByteBuffer();
      if (channel.read(page, offset - skippedCount) < skippedCount + byteCount) {
        throw new EOFException(path + " ends before offset " + (offset + byteCount));
      }
      page.get(skippedCount, bytes, start, byteCount);
    } catch (IOException | UnsupportedOperationException _) {
      readBuffered(offset, bytes, start, byteCount); // Not every file system has O_DIRECT.
    }
  }

  /** The JDK exports this option, but javac answers its name with a warning that has no key. */
  static OpenOption getDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks ExtendedOpenOption.DIRECT", e);
    }
  }

  private void readBuffered(long offset, byte[] bytes, int start, int byteCount)
      throws IOException {
    file.seek(offset);
    file.readFully(bytes, start, byteCount);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
