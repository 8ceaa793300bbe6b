package coop.cirrane.node.storage;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The index row of a block that adds entries: one {@link EntryTags} tag per entry, then {@link
 * LedgerState#getOldestReferencedHeight} after the block, then the block's height.
 */
record EntriesRow(byte[] value) {
  private static final int TRAILER_BYTES = 2 * Long.BYTES;

  static EntriesRow create(List<EntryTags> tags, long oldestReferencedHeight, long height) {
    ByteBuffer buffer = ByteBuffer.allocate(EntryTags.TAG_BYTES * tags.size() + TRAILER_BYTES);
    tags.forEach(
        entryTags ->
            buffer.putShort((short) (entryTags.tag() >>> 32)).putInt((int) entryTags.tag()));
    return new EntriesRow(buffer.putLong(oldestReferencedHeight).putLong(height).array());
  }

  int getEntryCount() {
    return (value.length - TRAILER_BYTES) / EntryTags.TAG_BYTES;
  }

  long getTag(int position) {
    ByteBuffer buffer = ByteBuffer.wrap(value).position(position * EntryTags.TAG_BYTES);
    return (long) buffer.getChar() << 32 | Integer.toUnsignedLong(buffer.getInt());
  }

  long getOldestReferencedHeight() {
    return ByteBuffer.wrap(value).getLong(value.length - TRAILER_BYTES);
  }

  long getHeight() {
    return IndexKeys.readLastLong(value);
  }
}
