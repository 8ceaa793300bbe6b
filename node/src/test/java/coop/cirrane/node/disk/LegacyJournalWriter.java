package coop.cirrane.node.disk;

import static coop.cirrane.node.disk.PageReader.PAGE_BYTES;

import com.google.common.primitives.Bytes;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Writes a signing journal and its doublewrite file in the format of 0.3.0, without syncs. */
final class LegacyJournalWriter {
  private static final int PADDING_BYTES = 64 << 10;

  private final Path file;
  private byte[] lines = new byte[0];
  private int fileSize;
  private byte[] doublewrite = new byte[PAGE_BYTES];

  LegacyJournalWriter(Path file) {
    this.file = file;
  }

  static byte[] encodeFile(List<? extends Encodable> records) {
    return Bytes.concat(
        "cirrane-journal-2\n".getBytes(StandardCharsets.US_ASCII), encodeLine(records));
  }

  static byte[] encodeLine(List<? extends Encodable> records) {
    byte[] checked = prependChecksum(new ByteWriter().writeList(records).toBytes());
    return (HexFormat.of().formatHex(checked) + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  /** Returns the records before any torn tail of a journal without choices. */
  static List<JournalRecord> decodeVotes(byte[] content) {
    List<JournalRecord> records = new ArrayList<>();
    LegacyJournal.decodeContent(
        JournalContent.wrap(content), reader -> records.add(JournalRecord.read(reader)));
    return records;
  }

  private static byte[] prependChecksum(byte[] payload) {
    return new ByteWriter()
        .writeInt(Checksums.computeCrc32c(ByteBuffer.wrap(payload)))
        .writeFixed(payload)
        .toBytes();
  }

  void replace(List<? extends Encodable> records) throws IOException {
    lines = encodeFile(records);
    fileSize = lines.length + PADDING_BYTES;
    writeFiles(new byte[PAGE_BYTES]);
  }

  void append(List<? extends Encodable> records) throws IOException {
    int pageOffset = lines.length - lines.length % PAGE_BYTES;
    lines = Bytes.concat(lines, encodeLine(records));
    int endOffset = lines.length + (lines.length > fileSize ? PADDING_BYTES : 0);
    byte[] record =
        new ByteWriter()
            .writeByte(1)
            .writeInt(fileSize)
            .writeInt(pageOffset)
            .writeInt(Checksums.computeCrc32c(ByteBuffer.wrap(lines, 0, pageOffset)))
            .writeInt(endOffset - pageOffset)
            .writeFixed(Arrays.copyOfRange(lines, pageOffset, endOffset))
            .toBytes();
    fileSize = Math.max(fileSize, endOffset);
    writeFiles(prependChecksum(record));
  }

  private void writeFiles(byte[] doublewritePrefix) throws IOException {
    doublewrite = Bytes.ensureCapacity(doublewrite, doublewritePrefix.length, 0);
    System.arraycopy(doublewritePrefix, 0, doublewrite, 0, doublewritePrefix.length);
    Files.write(LegacyJournal.getDoublewritePath(file), doublewrite);
    Files.write(file, Arrays.copyOf(lines, fileSize));
  }
}
