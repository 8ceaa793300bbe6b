package coop.cirrane.ledger.table;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The keys that rules version 4 adds to {@link StateKeys}. A page's rows are keyed by its last
 * proposal number, so a scan from any number finds the page that holds it.
 */
public enum EngineKeys {
  /** Not hashed: the number of an old open proposal, by its ID. */
  OPEN_NUMBER(0x09),
  /** Not hashed: the height of the checkpoint, while the state holds blocks that came with it. */
  IMPORT_HEIGHT(0x0b),
  /** Not stored: a checkpoint's answer to a request for a chunk of the map of values. */
  MAP_CHUNK(0x0c),
  /** Not stored: a checkpoint's path of a leaf of the header log. */
  HEADER_PATH(0x0d),
  /** The header log, and the progress of the removal of earlier rules versions' rows. */
  CHAIN(0x20),
  PAGE_STATUS(0x21),
  PAGE_DEADLINES(0x22),
  /** The opening header. The block after it writes the row, since a header cannot hash itself. */
  PAGE_HEADER(0x23),
  PAGE_TALLY(0x24),
  /** Exists while the page has an open proposal. */
  OPEN_PAGE(0x25),
  /** By the first deadline of a page's open proposals, then by page. */
  EXPIRY(0x26),
  /** By the time after which a decided page leaves the state, then by page. */
  REMOVAL(0x27),
  HOT_PAGES(0x28),
  /** Without a number the cursors of deciding; by queue and position, a queued page. */
  DECISION_QUEUE(0x29),
  VOTER(0x2a),
  /** By voter and height. */
  FENCE(0x2b),
  /** By epoch, the voters whose keys changed at its start. */
  KEY_CHANGES(0x2c),
  TOKENS(0x2d),
  /** By voter, proposal number and blame, the conflicting ballots that have an entry. */
  ENTERED_BALLOTS(0x2e),
  /** Like {@link StateKeys#forOffense}, for entries without blame. */
  CONFLICT(0x2f);

  private final byte prefix;

  EngineKeys(int prefix) {
    this.prefix = (byte) prefix;
  }

  /** Keys sort by their numbers, which must not be negative. */
  public byte[] createKey(long... numbers) {
    ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES * numbers.length).put(prefix);
    for (long number : numbers) {
      key.putLong(number);
    }
    return key.array();
  }

  public byte[] createKey(byte[] suffix) {
    return ByteBuffer.allocate(1 + suffix.length).put(prefix).put(suffix).array();
  }

  /** Returns the value of a row that only has to exist. To a peer, an empty one means absent. */
  public static byte[] createMarker() {
    return new byte[] {1};
  }

  public boolean isPrefixOf(byte[] key) {
    return key.length > 0 && key[0] == prefix;
  }

  public static long readNumber(byte[] key, int index) {
    return ByteBuffer.wrap(key).getLong(1 + Long.BYTES * index);
  }

  /** Returns the first {@code maxCount} keys from {@code fromKey} on and before {@code toKey}. */
  public static List<byte[]> listKeys(
      StateReader reader, byte[] fromKey, byte[] toKey, int maxCount) {
    List<byte[]> keys = new ArrayList<>();
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      reader.scanState(fromKey, toKey, (key, _) -> keys.add(key) && keys.size() < maxCount);
    }
    return keys;
  }
}
