package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.values.ValueHashes;
import java.util.List;

/**
 * Stores the records of one block. The first record of a key goes into a pack, a numbered row with
 * several records, which costs the store far less than a row per key. Packs are never rewritten, so
 * a key that is written again gets its own row, and leaves one obsolete record.
 *
 * <p>A location is {@link #OWN_ROW}, or else the pack's number times {@link #PACK_BYTES} plus the
 * record's offset.
 */
final class RecordWriter {
  static final long FIRST_PACK_NUMBER = 1;

  private static final long OWN_ROW = 0;

  /** A pack ends with the record that reaches this size. */
  private static final int PACK_BYTES = 4_096;

  private final RowChanges changes;
  private final ValueHashes hasher = new ValueHashes();
  private final ByteWriter pack = new ByteWriter();
  private final ByteWriter row = new ByteWriter();
  private long packNumber;

  RecordWriter(RowChanges changes, long nextPackNumber) {
    this.changes = changes;
    packNumber = nextPackNumber;
  }

  static KeyRecord readRecord(RowSource rows, byte[] mapKey, LeafSummary leaf) {
    return readHead(rows, mapKey, leaf).readSegments(rows, mapKey);
  }

  /** Reads one row, whatever the length of the key's schedule. */
  static StoredRecord readHead(RowSource rows, byte[] mapKey, LeafSummary leaf) {
    long location = leaf.location();
    ByteReader reader =
        new ByteReader(
            rows.getRow(
                location == OWN_ROW
                    ? RowKeys.forRecord(mapKey)
                    : RowKeys.forPack(location / PACK_BYTES)));
    reader.skipFixed((int) (location % PACK_BYTES));
    return StoredRecord.readRow(reader, leaf);
  }

  /** See {@link StoredRecord#writeSegments} for {@code retainedSegmentIds}. */
  LeafSummary writeRecord(
      byte[] mapKey, KeyRecord record, List<Long> retainedSegmentIds, boolean isNewKey) {
    return writeHead(
        mapKey, StoredRecord.writeSegments(mapKey, record, retainedSegmentIds, changes), isNewKey);
  }

  LeafSummary writeHead(byte[] mapKey, StoredRecord stored, boolean isNewKey) {
    long location = OWN_ROW;
    if (isNewKey) {
      location = packNumber * PACK_BYTES + pack.size();
      stored.writeRow(pack);
      if (pack.size() >= PACK_BYTES) {
        finishPack();
      }
    } else {
      stored.writeRow(row.clear());
      changes.putRow(RowKeys.forRecord(mapKey), row.copyBytes());
    }
    return new LeafSummary(
        stored.hashLeaf(mapKey, hasher),
        stored.head().latest().version(),
        stored.head().latest().ledgerIndex(),
        stored.summary() != null || !stored.head().earlier().isEmpty(),
        location);
  }

  /** Must follow the last record. */
  void finishPack() {
    if (pack.size() > 0) {
      changes.putRow(RowKeys.forPack(packNumber++), pack.copyBytes());
      pack.clear();
    }
  }

  long getNextPackNumber() {
    return packNumber;
  }
}
