package coop.cirrane.ledger.values;

import coop.cirrane.core.values.RangePath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects one {@link MapChunk}. */
final class ChunkExport {
  private final RowSource rows;
  private final ChunkRequest request;
  private final List<MapChunk.Item> items = new ArrayList<>();
  private final List<byte[]> earlierValues = new ArrayList<>();
  private int byteCount;

  private ChunkExport(RowSource rows, ChunkRequest request) {
    this.rows = rows;
    this.request = request;
  }

  static MapChunk exportChunk(Page root, RowSource rows, ChunkRequest request) {
    ChunkExport export = new ChunkExport(rows, request);
    RangePath path = RangeScan.scanLeaves(root, rows, request.lastKey(), export::addKey);
    return new MapChunk(path, export.items, export.earlierValues);
  }

  private boolean addKey(byte[] mapKey, LeafSummary leaf) {
    KeyRecord record = RecordWriter.readRecord(rows, mapKey, leaf);
    items.add(new MapChunk.Item(mapKey, record));
    boolean isRepeated = Arrays.equals(mapKey, request.lastKey());
    byteCount += isRepeated ? 0 : items.getLast().countBytes();
    for (int index = isRepeated ? request.valueCount() : 0;
        index < record.earlier().size() && byteCount < request.byteCount();
        index++) {
      long version = record.getVersion(index).version();
      earlierValues.add(rows.getRow(RowKeys.forEarlierValue(mapKey, version)));
      byteCount += MapChunk.ITEM_OVERHEAD_BYTES + earlierValues.getLast().length;
    }
    return byteCount < request.byteCount();
  }
}
