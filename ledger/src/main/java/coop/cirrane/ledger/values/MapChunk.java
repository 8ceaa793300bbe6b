package coop.cirrane.ledger.values;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.values.RangePath;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueVersion;
import java.util.List;

/**
 * Adjacent keys of a map with their path to its root. The first repeats the request's last key,
 * which proves that nothing is missing between two chunks.
 */
public final class MapChunk implements Encodable {
  /** What a key or an earlier value counts for at least, which bounds their number. */
  static final int ITEM_OVERHEAD_BYTES = 128;

  private static final int MAX_ITEM_COUNT = ChunkRequest.MAX_BYTE_COUNT / ITEM_OVERHEAD_BYTES + 1;

  final RangePath path;
  final List<Item> items;

  /** The values of the items' earlier versions in order, from the request's count on. */
  final List<byte[]> earlierValues;

  record Item(byte[] mapKey, KeyRecord record) implements Encodable {
    static Item read(ByteReader reader) {
      byte[] mapKey = reader.readBytes(ValueKey.MAX_BYTES);
      long version = VarLongs.read(reader);
      return new Item(mapKey, KeyRecord.readRow(reader, version, VarLongs.read(reader)));
    }

    @Override
    public void write(ByteWriter writer) {
      VarLongs.write(writer.writeBytes(mapKey), record.latest().version());
      VarLongs.write(writer, record.latest().ledgerIndex());
      record.writeRow(writer);
    }

    int countBytes() {
      return ITEM_OVERHEAD_BYTES
          + mapKey.length
          + record.earlier().size() * ValueVersion.BYTE_COUNT
          + record.value().length;
    }
  }

  MapChunk(RangePath path, List<Item> items, List<byte[]> earlierValues) {
    this.path = path;
    this.items = items;
    this.earlierValues = earlierValues;
  }

  public static MapChunk read(ByteReader reader) {
    return new MapChunk(
        RangePath.read(reader),
        reader.readList(MAX_ITEM_COUNT, Item::read),
        reader.readList(MAX_ITEM_COUNT, values -> values.readBytes(Limits.MAX_VALUE_BYTES)));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(path).writeList(items).writeCount(earlierValues.size());
    earlierValues.forEach(writer::writeBytes);
  }
}
