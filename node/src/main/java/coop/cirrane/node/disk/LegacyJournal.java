package coop.cirrane.node.disk;

import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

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

  private static final Pattern LOWERCASE_HEX = Pattern.compile("[0-9a-f]*");

  private LegacyJournal() {}

  static Path getDoublewritePath(Path file) {
    return file.resolveSibling(file.getFileName() + ".doublewrite");
  }

  /**
   * Completes a torn append from the {@link DoublewriteRecord}. Throws if that is unreadable, since
   * a journal whose last page is zeroed can look intact.
   */
  static List<JournalRecord> readFile(Path file) throws IOException {
    Path doublewriteFile = getDoublewritePath(file);
    Optional<DoublewriteRecord> lastAppend =
        Files.notExists(doublewriteFile)
            ? Optional.empty()
            : DoublewriteRecord.decodeRecord(PageReader.readAllBytes(doublewriteFile));
    List<Long> unreadableOffsets = new ArrayList<>();
    try (PageReader reader = new PageReader(file)) {
      byte[] content =
          reader.readRange(0, Math.toIntExact(reader.getLength()), unreadableOffsets::add);
      return decodeFile(lastAppend.flatMap(record -> record.redoAppend(content)).orElse(content));
    } catch (DecodingException e) {
      if (unreadableOffsets.isEmpty()) {
        throw e;
      }
      throw new IOException(PageReader.formatReadError(file), e);
    }
  }

  static boolean isLineByte(byte value) {
    return value == '\n' || (value >= '0' && value <= '9') || (value >= 'a' && value <= 'f');
  }

  /** Returns the records before any torn tail, or throws {@link DecodingException} if corrupt. */
  static List<JournalRecord> decodeFile(byte[] content) {
    String text = new String(content, StandardCharsets.ISO_8859_1);
    if (!text.startsWith(VERSION_LINE) && !text.startsWith(FIRST_VERSION_LINE)) {
      throw new DecodingException("the first line must be " + VERSION_LINE.strip());
    }
    int zeroOffset = text.indexOf(0);
    int writtenLength = zeroOffset < 0 ? text.length() : zeroOffset;
    String[] lines = text.substring(VERSION_LINE.length(), writtenLength).split("\n", -1);
    List<JournalRecord> records = new ArrayList<>();
    for (int index = 0; index < lines.length; index++) {
      if (!LOWERCASE_HEX.matcher(lines[index]).matches()) {
        throw new DecodingException("line " + (index + 2) + " is not lowercase hex");
      }
      if (index < lines.length - 1) {
        records.addAll(decodeLine(lines[index], index + 2));
      }
    }
    // The sectors of the torn line can persist in any order, but no write follows that line.
    int lineEnd = text.indexOf('\n', writtenLength);
    if (lineEnd >= 0 && text.substring(lineEnd + 1).chars().anyMatch(value -> value != 0)) {
      throw new DecodingException("synced lines follow the zero byte at offset " + zeroOffset);
    }
    return records;
  }

  private static List<JournalRecord> decodeLine(String line, int lineNumber) {
    if (line.length() % 2 != 0) {
      throw new DecodingException("line " + lineNumber + " has an odd length");
    }
    byte[] checked = HexFormat.of().parseHex(line);
    ByteReader reader = new ByteReader(checked);
    int checksum = reader.readInt();
    byte[] payload = reader.readFixed(checked.length - Integer.BYTES);
    if (checksum != Checksums.computeCrc32c(ByteBuffer.wrap(payload))) {
      throw new DecodingException("line " + lineNumber + " does not match its checksum");
    }
    return ByteReader.decode(
        payload, input -> input.readList(Integer.MAX_VALUE, JournalRecord::read));
  }
}
