package coop.cirrane.node.policy;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.node.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file of {@link StoredQuestions}: a version byte, a list, and the SHA-256 of both. */
final class QuestionFile {
  static final String FILE_NAME = "policy-questions";
  private static final Logger LOG = LoggerFactory.getLogger(QuestionFile.class);
  private static final int VERSION = 1;

  private final Path path;
  private Set<Row> rows = Set.of();

  /** The decided {@code positions} of one batch that await the rules or the webhook. */
  record Row(
      long height,
      Digest openingHash,
      long openedMs,
      long openingEpoch,
      int batchSize,
      BitSet positions)
      implements Encodable {
    Row addPositions(Row other) {
      BitSet merged = (BitSet) positions.clone();
      merged.or(other.positions);
      return new Row(height, openingHash, openedMs, openingEpoch, batchSize, merged);
    }

    static Row read(ByteReader reader) {
      return new Row(
          reader.readLong(),
          Digest.read(reader),
          reader.readLong(),
          reader.readLong(),
          reader.readCount(Limits.MAX_BATCH_SIZE),
          BitSet.valueOf(reader.readBytes(Math.ceilDiv(Limits.MAX_BATCH_SIZE, Byte.SIZE))));
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeLong(height)
          .write(openingHash)
          .writeLong(openedMs)
          .writeLong(openingEpoch)
          .writeCount(batchSize)
          .writeBytes(positions.toByteArray());
    }
  }

  /** The file holds no choice, so an unreadable one does not prevent the start. */
  QuestionFile(Path dataDirectory) {
    path = dataDirectory.resolve(FILE_NAME);
    try {
      if (Files.exists(path)) {
        rows = Set.copyOf(ByteReader.decode(Files.readAllBytes(path), QuestionFile::readRows));
      }
    } catch (IOException | DecodingException e) {
      LOG.warn("{} is unreadable, so its proposals get no late ballots: {}", path, e.getMessage());
    }
  }

  private static List<Row> readRows(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(version == VERSION, "version must be %s, got %s", VERSION, version);
    List<Row> rows = reader.readList(Integer.MAX_VALUE, Row::read);
    checkArgument(
        Digest.hash(reader.copySince(0)).equals(Digest.read(reader)), "checksum mismatch");
    return rows;
  }

  Set<Row> getRows() {
    return rows;
  }

  /** Returns when {@code newRows} are durable. Writes nothing if they equal the stored rows. */
  void replaceRows(Set<Row> newRows) {
    if (newRows.equals(rows)) {
      return;
    }
    byte[] content = new ByteWriter().writeByte(VERSION).writeList(newRows).toBytes();
    try {
      DurableFiles.replace(
          path, new ByteWriter().writeFixed(content).write(Digest.hash(content)).toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException("cannot write " + path + ": " + e.getMessage(), e));
    }
    rows = newRows;
  }
}
