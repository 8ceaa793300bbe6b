package coop.cirrane.node.disk;

import static coop.cirrane.node.disk.PageReader.PAGE_BYTES;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The header of one page of an {@link AppendLog}. Every page describes its whole append, so a
 * reader needs no other page to interpret it, and no record can imitate a header.
 *
 * <pre>
 * file    = append*
 * append  = data_page+ parity_page      the parity page's body is the XOR of the other bodies
 * page    = magic:u32 crc32c:u32 salt:u64 first_page_index:u32 payload_length:u32 body:4072
 * payload = (length:u32 record)*        it fills the bodies of the data pages, then zeros follow
 * </pre>
 *
 * The checksum covers the page's own index and everything after the checksum.
 *
 * @param salt distinguishes the pages from those of an earlier use of the file
 */
record LogPage(long salt, int firstPageIndex, int payloadLength) {
  static final int HEADER_BYTES = 24;
  static final int BODY_BYTES = PAGE_BYTES - HEADER_BYTES;

  /** "CLG", and the format version. */
  private static final int MAGIC = 0x434c4701;

  private static final int CHECKED_OFFSET = 2 * Integer.BYTES;

  int getDataPageCount() {
    return Math.max(1, Math.ceilDiv(payloadLength, BODY_BYTES));
  }

  /** Returns the index of the page after the append's parity page. */
  long getEndPageIndex() {
    return firstPageIndex + (getDataPageCount() + 1L);
  }

  /** Completes {@code page}, whose body is in place. */
  void writeHeader(ByteBuffer page, int pageIndex) {
    page.putInt(0, MAGIC).putLong(8, salt).putInt(16, firstPageIndex).putInt(20, payloadLength);
    page.putInt(4, computeChecksum(page, pageIndex));
  }

  /** Returns nothing unless {@code page} is intact and was written at {@code pageIndex}. */
  static Optional<LogPage> readHeader(ByteBuffer page, int pageIndex) {
    if (page.getInt(0) != MAGIC || page.getInt(4) != computeChecksum(page, pageIndex)) {
      return Optional.empty();
    }
    return Optional.of(new LogPage(page.getLong(8), page.getInt(16), page.getInt(20)))
        .filter(
            header ->
                header.payloadLength >= 0
                    && header.payloadLength <= AppendLog.MAX_APPEND_BYTES
                    && header.firstPageIndex >= 0
                    && header.firstPageIndex <= pageIndex
                    && pageIndex < header.getEndPageIndex());
  }

  static ByteBuffer getBody(ByteBuffer page) {
    return page.slice(HEADER_BYTES, BODY_BYTES);
  }

  static void addToParity(ByteBuffer parity, ByteBuffer body) {
    for (int offset = 0; offset < BODY_BYTES; offset += Long.BYTES) {
      parity.putLong(offset, parity.getLong(offset) ^ body.getLong(offset));
    }
  }

  private static int computeChecksum(ByteBuffer page, int pageIndex) {
    return Checksums.computeCrc32c(
        ByteBuffer.wrap(Ints.toByteArray(pageIndex)),
        page.slice(CHECKED_OFFSET, PAGE_BYTES - CHECKED_OFFSET));
  }
}
