package coop.cirrane.node.disk;

import static coop.cirrane.node.disk.PageReader.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * A copy of the pages that one append to a {@link LegacyJournal} wrote. See
 * journal/torn-journal-sector.md.
 */
final class DoublewriteRecord {
  private static final int SECTOR_BYTES = 512;
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + 5 * Integer.BYTES;

  private final int oldFileSize;
  private final int pageOffset;
  private final int prefixChecksum;
  private final byte[] pages;

  /**
   * Describes one append.
   *
   * @param oldFileSize the size of the journal before the append
   * @param prefixChecksum the CRC-32C of the journal before {@code pageOffset}
   * @param pages the journal from {@code pageOffset} to the end of the write
   */
  private DoublewriteRecord(int oldFileSize, int pageOffset, int prefixChecksum, byte[] pages) {
    this.oldFileSize = oldFileSize;
    this.pageOffset = pageOffset;
    this.prefixChecksum = prefixChecksum;
    this.pages = pages;
  }

  /** Returns the record at the start of {@code content}, unless it is cleared or damaged. */
  static Optional<DoublewriteRecord> decodeRecord(byte[] content) {
    if (content.length < HEADER_BYTES) {
      return Optional.empty();
    }
    ByteBuffer input = ByteBuffer.wrap(content);
    int length = input.getInt(HEADER_BYTES - Integer.BYTES);
    if (length <= 0 || length > content.length - HEADER_BYTES) {
      return Optional.empty();
    }
    input.limit(HEADER_BYTES + length);
    if (input.getInt() != Checksums.computeCrc32c(input.slice()) || input.get() != FORMAT_VERSION) {
      return Optional.empty();
    }
    byte[] pages = Arrays.copyOfRange(content, HEADER_BYTES, input.limit());
    return Optional.of(
        new DoublewriteRecord(input.getInt(), input.getInt(), input.getInt(), pages));
  }

  /**
   * Returns {@code journal} with the append completed, or nothing if an interruption of this append
   * cannot have left {@code journal}. Only the part from the append's first page on is in memory.
   */
  Optional<JournalContent> redoAppend(JournalContent journal) {
    int newFileSize = Math.max(oldFileSize, pageOffset + pages.length);
    if (journal.length() < oldFileSize
        || journal.length() > newFileSize
        || journal.computeChecksum(pageOffset) != prefixChecksum) {
      return Optional.empty();
    }
    byte[] tail = journal.readRange(pageOffset, (int) journal.length() - pageOffset);
    byte[] repaired = Arrays.copyOf(pages, newFileSize - pageOffset);
    int pagesEndOffset = Math.ceilDiv(pages.length, PAGE_BYTES) * PAGE_BYTES;
    for (int start = 0; start < tail.length; start += SECTOR_BYTES) {
      int end = Math.min(start + SECTOR_BYTES, tail.length);
      if (start < pagesEndOffset
          ? containsOtherLines(tail, repaired, start, end)
          : !Arrays.equals(tail, start, end, repaired, start, end)) {
        return Optional.empty();
      }
    }
    return Optional.of(journal.replaceTail(pageOffset, repaired));
  }

  /**
   * Returns whether at least half of a sector's unexpected nonzero bytes are those of a line. The
   * record is then stale or foreign. Of random bytes, only 17 in 256 can occur in a line.
   */
  private static boolean containsOtherLines(byte[] actual, byte[] expected, int start, int end) {
    int unexpectedCount = 0;
    int lineByteCount = 0;
    for (int offset = start; offset < end; offset++) {
      if (actual[offset] != 0 && actual[offset] != expected[offset]) {
        unexpectedCount++;
        lineByteCount += LegacyJournal.isLineByte(actual[offset]) ? 1 : 0;
      }
    }
    return lineByteCount > 0 && 2 * lineByteCount >= unexpectedCount;
  }
}
