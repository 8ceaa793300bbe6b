package coop.cirrane.ledger.state;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.table.KeyVersion;
import org.jspecify.annotations.Nullable;

/**
 * The finalized versions of recently written keys, by the hash of their row key. It is four-way set
 * associative in one array, so the garbage collector never traces it. A key takes 48 bytes.
 */
final class VersionCache {
  private static final int WAY_COUNT = 4;

  /** A slot is the four words of the hash, the version (0 if empty) and the ledger index. */
  private static final int SLOT_WORDS = 6;

  private static final int VERSION = 4;
  private static final int LEDGER_INDEX = 5;
  private static final int SET_WORDS = WAY_COUNT * SLOT_WORDS;

  private final int maxKeyCount;
  private int setCount = 16;
  private long[] words = new long[setCount * SET_WORDS];
  private int size;

  VersionCache(int maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
  }

  @Nullable KeyVersion findVersion(Digest keyHash) {
    int slot = findSlot(keyHash);
    return holdsKey(slot, keyHash)
        ? new KeyVersion(words[slot + VERSION], words[slot + LEDGER_INDEX])
        : null;
  }

  void putVersion(Digest keyHash, KeyVersion version) {
    if (size >= setCount * WAY_COUNT / 2 && setCount * WAY_COUNT < maxKeyCount) {
      doubleCapacity();
    }
    int slot = findSlot(keyHash);
    size += words[slot + VERSION] == 0 ? 1 : 0;
    words[slot] = keyHash.word0();
    words[slot + 1] = keyHash.word1();
    words[slot + 2] = keyHash.word2();
    words[slot + 3] = keyHash.word3();
    words[slot + VERSION] = version.version();
    words[slot + LEDGER_INDEX] = version.ledgerIndex();
  }

  /** Returns the key's slot, or else an empty one, or else the one written longest ago. */
  private int findSlot(Digest keyHash) {
    int firstSlot = ((int) keyHash.word0() & (setCount - 1)) * SET_WORDS;
    int oldestSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + SET_WORDS; slot += SLOT_WORDS) {
      if (words[slot + VERSION] == 0 || holdsKey(slot, keyHash)) {
        return slot;
      }
      if (words[slot + LEDGER_INDEX] < words[oldestSlot + LEDGER_INDEX]) {
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  private boolean holdsKey(int slot, Digest keyHash) {
    return words[slot] == keyHash.word0()
        && words[slot + 1] == keyHash.word1()
        && words[slot + 2] == keyHash.word2()
        && words[slot + 3] == keyHash.word3();
  }

  private void doubleCapacity() {
    long[] oldWords = words;
    setCount *= 2;
    words = new long[setCount * SET_WORDS];
    for (int slot = 0; slot < oldWords.length; slot += SLOT_WORDS) {
      if (oldWords[slot + VERSION] != 0) {
        Digest keyHash =
            new Digest(oldWords[slot], oldWords[slot + 1], oldWords[slot + 2], oldWords[slot + 3]);
        System.arraycopy(oldWords, slot, words, findSlot(keyHash), SLOT_WORDS);
      }
    }
  }
}
