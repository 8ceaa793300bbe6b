package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteWriter;

/** The map's keys in the state table. It owns the prefixes 0x30 to 0x3f. */
final class RowKeys {
  private static final int ROOT = 0x30;
  private static final int LOG = 0x31;
  private static final int PAGE = 0x32;
  private static final int RECORD = 0x33;
  private static final int EARLIER_VALUE = 0x34;

  private static final int PACK = 0x35;
  private static final int SEGMENT = 0x36;
  private static final int DELETION = 0x37;

  private RowKeys() {}

  static byte[] forPack(long packNumber) {
    return new ByteWriter(1 + Long.BYTES).writeByte(PACK).writeLong(packNumber).toBytes();
  }

  static byte[] forStart() {
    return new byte[] {ROOT};
  }

  static byte[] forEnd() {
    return new byte[] {0x40};
  }

  static byte[] forRoot() {
    return new byte[] {ROOT};
  }

  static byte[] forLog(long sequence) {
    return new ByteWriter(1 + Long.BYTES).writeByte(LOG).writeLong(sequence).toBytes();
  }

  /** {@code lowKey} is the least key under the page, or empty for the first page of its level. */
  static byte[] forPage(int level, byte[] lowKey) {
    return new ByteWriter(2 + lowKey.length)
        .writeByte(PAGE)
        .writeByte(level)
        .writeFixed(lowKey)
        .toBytes();
  }

  static byte[] forRecord(byte[] mapKey) {
    return new ByteWriter(1 + mapKey.length).writeByte(RECORD).writeFixed(mapKey).toBytes();
  }

  static byte[] forEarlierValue(byte[] mapKey, long version) {
    return createVersionKey(EARLIER_VALUE, mapKey, version);
  }

  static byte[] forSegment(byte[] mapKey, long segmentId) {
    return createVersionKey(SEGMENT, mapKey, segmentId);
  }

  static byte[] forDeletionCursors() {
    return new byte[] {DELETION};
  }

  static byte[] forDeletion(long sequence) {
    return new ByteWriter(1 + Long.BYTES).writeByte(DELETION).writeLong(sequence).toBytes();
  }

  private static byte[] createVersionKey(int prefix, byte[] mapKey, long version) {
    return new ByteWriter(1 + mapKey.length + Long.BYTES)
        .writeByte(prefix)
        .writeFixed(mapKey)
        .writeLong(version)
        .toBytes();
  }
}
