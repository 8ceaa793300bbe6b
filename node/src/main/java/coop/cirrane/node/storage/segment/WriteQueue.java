package coop.cirrane.node.storage.segment;

import coop.cirrane.core.codec.Encodable;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The records that are not in their file yet, so that their producer waits for no disk. One thread
 * adds records, and any thread that needs them in the file writes them.
 */
final class WriteQueue {
  /** Beyond this count the producer writes by itself, so that a stalled disk slows it down. */
  static final int MAX_RECORD_COUNT = 16;

  private record Item(SegmentLog.Appender appender, long height, Encodable payload) {}

  /** An item stays until it is written. */
  private final Queue<Item> items = new ArrayBlockingQueue<>(MAX_RECORD_COUNT);

  private @Nullable IOException failure;

  void addRecord(SegmentLog.Appender appender, long height, Encodable payload) throws IOException {
    while (!items.offer(new Item(appender, height, payload))) {
      writeRecords();
    }
  }

  /** Returns false if the record of {@code height} is written or was never added. */
  boolean mayHoldRecord(long height) {
    Item first = items.peek();
    return first != null && first.height <= height;
  }

  /** After a failure every call fails, because the file may end in a part of a record. */
  synchronized void writeRecords() throws IOException {
    if (failure != null) {
      throw new IOException("an earlier write failed", failure);
    }
    try {
      for (Item item = items.peek(); item != null; item = items.peek()) {
        item.appender.append(item.height, item.payload);
        items.remove();
      }
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }
}
