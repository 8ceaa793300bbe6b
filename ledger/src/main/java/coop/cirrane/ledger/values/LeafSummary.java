package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.Digest;

/**
 * What a page holds of a {@link KeyRecord}: enough to find it, and to replace it without reading
 * it.
 *
 * @param location see {@link RecordWriter}
 */
record LeafSummary(
    Digest hash, long version, long ledgerIndex, boolean hasEarlierVersions, long location) {
  /** The number of words that hold all but the hash. */
  static final int WORD_COUNT = 3;

  static LeafSummary fromWords(Digest hash, long[] words, int offset) {
    return new LeafSummary(
        hash, words[offset] >>> 1, words[offset + 1], (words[offset] & 1) != 0, words[offset + 2]);
  }

  void copyWords(long[] words, int offset) {
    words[offset] = version << 1 | (hasEarlierVersions ? 1 : 0);
    words[offset + 1] = ledgerIndex;
    words[offset + 2] = location;
  }
}
