package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;

/** Unsigned LEB128 for the numbers in the map's rows, which are never hashed. */
final class VarLongs {
  private VarLongs() {}

  static void write(ByteWriter writer, long value) {
    long remainder = value;
    for (; (remainder & ~0x7fL) != 0; remainder >>>= 7) {
      writer.writeByte((int) remainder | 0x80);
    }
    writer.writeByte((int) remainder);
  }

  static long read(ByteReader reader) {
    long value = 0;
    int group = 0x80;
    for (int shift = 0; group >= 0x80; shift += 7) {
      group = reader.readByte();
      value |= (group & 0x7fL) << shift;
    }
    return value;
  }
}
