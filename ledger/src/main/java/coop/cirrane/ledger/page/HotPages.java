package coop.cirrane.ledger.page;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateReader;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * The pages whose tally row lacks their newest ballots, oldest first. The blocks hold those
 * ballots, so a page's row is written about once, and not by each block that votes on it. A start
 * applies these blocks' records again. See journal/tally-write-back.md.
 *
 * @param removalFloorMs no decided page is due for removal before this time
 */
record HotPages(SequencedMap<Long, Item> itemsByLastNumber, long removalFloorMs)
    implements Encodable {
  static final int MAX_COUNT = 1_024;
  static final int MAX_LOAD = 32 << 20;

  /** A page is written once it has reached both of these ages, or else the maximum. */
  private static final int MIN_AGE_BLOCKS = 128;

  private static final long MIN_AGE_MS = 8_000;
  private static final int MAX_AGE_BLOCKS = 512;

  /** The first block whose ballots the row lacks. */
  record Item(long height, long timestampMs, int load) {
    boolean isDue(long currentHeight, long currentMs) {
      long ageBlocks = currentHeight - height;
      return ageBlocks >= MAX_AGE_BLOCKS
          || (ageBlocks >= MIN_AGE_BLOCKS && currentMs - timestampMs >= MIN_AGE_MS);
    }
  }

  static HotPages load(StateReader rows) {
    SequencedMap<Long, Item> items = new LinkedHashMap<>();
    byte[] row = rows.getState(EngineKeys.HOT_PAGES.createKey());
    if (row == null) {
      return new HotPages(items, 0);
    }
    ByteReader reader = new ByteReader(row);
    for (int remaining = reader.readCount(MAX_COUNT); remaining > 0; remaining--) {
      items.put(
          reader.readLong(),
          new Item(reader.readLong(), reader.readLong(), reader.readCount(MAX_LOAD)));
    }
    return new HotPages(items, reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeCount(itemsByLastNumber.size());
    itemsByLastNumber.forEach(
        (lastNumber, item) ->
            writer
                .writeLong(lastNumber)
                .writeLong(item.height)
                .writeLong(item.timestampMs)
                .writeCount(item.load));
    writer.writeLong(removalFloorMs);
  }

  boolean containsPage(long lastNumber) {
    return itemsByLastNumber.containsKey(lastNumber);
  }

  OptionalLong findFirstHeight() {
    return itemsByLastNumber.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(itemsByLastNumber.firstEntry().getValue().height);
  }
}
