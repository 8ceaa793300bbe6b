package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import java.util.ArrayList;
import java.util.List;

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

  /** Writes at most one number per version of a record, as differences. */
  static void writeAscending(ByteWriter writer, List<Long> values) {
    writer.writeCount(values.size());
    long previous = 0;
    for (long value : values) {
      write(writer, value - previous);
      previous = value;
    }
  }

  static List<Long> readAscending(ByteReader reader) {
    int count = reader.readCount(ValueMap.MAX_SCHEDULED_VERSIONS);
    List<Long> values = new ArrayList<>(count);
    for (long value = 0; values.size() < count; ) {
      value += read(reader);
      values.add(value);
    }
    return values;
  }

  static long read(ByteReader reader) {
    long value = 0;
    int group = 0x80;
    for (int shift = 0; group >= 0x80; shift += 7) {
      if (shift >= Long.SIZE - 1) {
        throw new DecodingException("a number must have at most 63 bits");
      }
      group = reader.readByte();
      value |= (group & 0x7fL) << shift;
    }
    return value;
  }
}
