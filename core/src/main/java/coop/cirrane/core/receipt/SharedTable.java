package coop.cirrane.core.receipt;

import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.RangeChoices;

/**
 * The layout and the limit of the table that the two ends of a connection share. A bundle drops the
 * oldest values, appends new ones, and refers to values by their index.
 */
final class SharedTable {
  static final int HEADER_TAG = 0;
  static final int RECORD_TAG = 1;
  static final int SNAPSHOT_TAG = 2;
  static final int TAG_COUNT = 3;

  /** A value's size is about the memory that it takes when it is decoded. */
  static final long MAX_SIZE = 256 << 20;

  static final int HEADER_SIZE = 768;

  /** No value is smaller than 512. */
  static final int MAX_VALUE_COUNT = (int) (MAX_SIZE / 512);

  private SharedTable() {}

  static int getSize(RangeChoices choices) {
    return getRecordSize(choices.byteCount(), choices.wordCount());
  }

  static int getRecordSize(int choicesByteCount, int wordCount) {
    return 512 + choicesByteCount + 12 * wordCount;
  }

  static int getSize(Snapshot snapshot) {
    return 1_024 * (snapshot.nodeCount() + snapshot.members().size());
  }
}
