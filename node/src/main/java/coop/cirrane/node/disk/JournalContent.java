package coop.cirrane.node.disk;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The bytes of a {@link LegacyJournal}, which can exceed the heap. */
record JournalContent(long length, RangeReader reader) {
  private static final int WINDOW_BYTES = 256 << 10;

  /** Reads a range that lies within the content. */
  @FunctionalInterface
  interface RangeReader {
    byte[] readRange(long offset, int byteCount);
  }

  static JournalContent wrap(byte[] bytes) {
    return new JournalContent(
        bytes.length,
        (offset, byteCount) -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + byteCount));
  }

  byte[] readRange(long offset, int byteCount) {
    return reader.readRange(offset, byteCount);
  }

  private byte[] readWindow(long offset, long endOffset) {
    return readRange(offset, (int) Math.min(WINDOW_BYTES, endOffset - offset));
  }

  /** Returns the CRC-32C of the bytes before {@code endOffset}. */
  int computeChecksum(long endOffset) {
    CRC32C checksum = new CRC32C();
    for (long offset = 0; offset < endOffset; offset += WINDOW_BYTES) {
      checksum.update(readWindow(offset, endOffset));
    }
    return (int) checksum.getValue();
  }

  /** Returns the content that has {@code tail} in place of all bytes from {@code tailOffset} on. */
  JournalContent replaceTail(long tailOffset, byte[] tail) {
    return new JournalContent(
        tailOffset + tail.length,
        (offset, byteCount) -> {
          int prefixCount = Math.clamp(tailOffset - offset, 0, byteCount);
          return Bytes.concat(
              readRange(offset, prefixCount),
              wrap(tail).readRange(Math.max(0, offset - tailOffset), byteCount - prefixCount));
        });
  }

  Cursor openCursor(long offset) {
    return new Cursor(this, offset);
  }

  /** Reads the content in order. */
  static final class Cursor {
    private final JournalContent content;
    private long nextOffset;
    private ByteBuffer window = ByteBuffer.allocate(0);

    private Cursor(JournalContent content, long offset) {
      this.content = content;
      nextOffset = offset;
    }

    /** Returns the next unsigned byte, or -1 at the end. */
    int readByte() {
      if (!window.hasRemaining()) {
        if (nextOffset == content.length) {
          return -1;
        }
        window = ByteBuffer.wrap(content.readWindow(nextOffset, content.length));
        nextOffset += window.remaining();
      }
      return Byte.toUnsignedInt(window.get());
    }
  }
}
