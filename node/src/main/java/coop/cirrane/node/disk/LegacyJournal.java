package coop.cirrane.node.disk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Reads the signing journal of the releases up to 0.3.0: a version line, one line per sync, then
 * zero padding. A line is the lowercase hex of a record list and its CRC-32C.
 *
 * <p>Every written byte has at least two bits set, so no bit flip produces a zero, while an
 * interrupted write always leaves a zero or the end of the file in its line. That separates a torn
 * tail from corruption without a second sync. See journal/signing-journal.md.
 */
final class LegacyJournal {
  private static final String VERSION_LINE = "cirrane-journal-2\n";

  /** Version 1 has no records for closed batches, and is otherwise equal. */
  private static final String FIRST_VERSION_LINE = "cirrane-journal-1\n";

  /** Exceeds the largest record, which is a sheet of 1,024 bytes with its hash and view. */
  private static final int MAX_RECORD_BYTES = 4 << 10;

  private LegacyJournal() {}

  static Path getDoublewritePath(Path file) {
    return file.resolveSibling(file.getFileName() + ".doublewrite");
  }

  /**
   * Calls {@code readRecord} once per record before any torn tail, and holds no whole line in
   * memory. It completes a torn append from the {@link DoublewriteRecord}, and throws if that is
   * unreadable, since a journal whose last page is zeroed can look intact.
   *
   * @throws DecodingException if the journal is corrupt; all checksums precede the first call
   */
  static void streamFile(Path file, Consumer<ByteReader> readRecord) throws IOException {
    Path doublewriteFile = getDoublewritePath(file);
    Optional<DoublewriteRecord> lastAppend =
        Files.notExists(doublewriteFile)
            ? Optional.empty()
            : DoublewriteRecord.decodeRecord(PageReader.readAllBytes(doublewriteFile));
    List<Long> unreadableOffsets = new ArrayList<>();
    try (PageReader reader = new PageReader(file)) {
      JournalContent content =
          new JournalContent(
              reader.getLength(),
              (offset, byteCount) -> reader.readRange(offset, byteCount, unreadableOffsets::add));
      decodeContent(
          lastAppend.flatMap(record -> record.redoAppend(content)).orElse(content), readRecord);
    } catch (DecodingException e) {
      if (unreadableOffsets.isEmpty()) {
        throw e;
      }
      throw new IOException(PageReader.formatReadError(file), e);
    }
  }

  static boolean isLineByte(int value) {
    return value == '\n' || (value >= '0' && value <= '9') || (value >= 'a' && value <= 'f');
  }

  /** Like {@link #streamFile}, for content that needs no repair. */
  static void decodeContent(JournalContent content, Consumer<ByteReader> readRecord) {
    int versionLength = (int) Math.min(VERSION_LINE.length(), content.length());
    String version = new String(content.readRange(0, versionLength), StandardCharsets.ISO_8859_1);
    if (!version.equals(VERSION_LINE) && !version.equals(FIRST_VERSION_LINE)) {
      throw new DecodingException("the first line must be " + VERSION_LINE.strip());
    }
    List<Long> lineByteCounts = verifyLines(content.openCursor(versionLength));
    JournalContent.Cursor cursor = content.openCursor(versionLength);
    try {
      for (long byteCount : lineByteCounts) {
        decodeLine(cursor, byteCount, readRecord);
      }
    } catch (IllegalArgumentException e) {
      throw new DecodingException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the decoded length of each whole line. */
  private static List<Long> verifyLines(JournalContent.Cursor cursor) {
    List<Long> lineByteCounts = new ArrayList<>();
    CRC32C checksum = new CRC32C();
    int expectedChecksum = 0;
    int digits = 0;
    long digitCount = 0;
    int value = cursor.readByte();
    for (; value > 0; value = cursor.readByte()) {
      int lineNumber = lineByteCounts.size() + 2;
      if (!isLineByte(value)) {
        throw new DecodingException("line " + lineNumber + " is not lowercase hex");
      }
      if (value != '\n') {
        digits = digits << 4 | HexFormat.fromHexDigit(value);
        if (++digitCount <= 2 * Integer.BYTES) {
          expectedChecksum = digits;
        } else if (digitCount % 2 == 0) {
          checksum.update(digits);
        }
      } else if (digitCount % 2 != 0) {
        throw new DecodingException("line " + lineNumber + " has an odd length");
      } else if (digitCount <= 2 * Integer.BYTES || expectedChecksum != (int) checksum.getValue()) {
        throw new DecodingException("line " + lineNumber + " does not match its checksum");
      } else {
        lineByteCounts.add(digitCount / 2);
        checksum.reset();
        digitCount = 0;
      }
    }
    // The sectors of the torn line can persist in any order, but no write follows that line.
    for (boolean hasLineEnded = false; value >= 0; value = cursor.readByte()) {
      if (hasLineEnded && value != 0) {
        throw new DecodingException(
            "synced lines follow the zero byte in line " + (lineByteCounts.size() + 2));
      }
      hasLineEnded |= value == '\n';
    }
    return lineByteCounts;
  }

  private static void decodeLine(
      JournalContent.Cursor cursor, long byteCount, Consumer<ByteReader> readRecord) {
    int firstByteCount = (int) Math.min(byteCount, MAX_RECORD_BYTES);
    long unreadByteCount = byteCount - firstByteCount;
    ByteReader reader = new ByteReader(readHex(cursor, firstByteCount));
    reader.skipFixed(Integer.BYTES);
    for (int count = reader.readCount(Integer.MAX_VALUE); count > 0; count--) {
      if (unreadByteCount > 0 && reader.getRemainingCount() < MAX_RECORD_BYTES) {
        byte[] next = readHex(cursor, (int) Math.min(unreadByteCount, 16 * MAX_RECORD_BYTES));
        unreadByteCount -= next.length;
        reader = new ByteReader(Bytes.concat(reader.readFixed(reader.getRemainingCount()), next));
      }
      readRecord.accept(reader);
    }
    checkArgument(
        !reader.hasRemaining() && unreadByteCount == 0 && cursor.readByte() == '\n',
        "bytes follow the last record of a line");
  }

  private static byte[] readHex(JournalContent.Cursor cursor, int byteCount) {
    byte[] bytes = new byte[byteCount];
    for (int index = 0; index < byteCount; index++) {
      int highDigit = HexFormat.fromHexDigit(cursor.readByte());
      bytes[index] = (byte) (highDigit << 4 | HexFormat.fromHexDigit(cursor.readByte()));
    }
    return bytes;
  }
}
