package coop.cirrane.node.storage;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.table.MerkleNode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache of Merkle nodes that creates no long-lived objects. Thread-safe. */
final class MerkleNodeCache {
  private static final int MIN_SLOT_COUNT = 16;

  /** A slot holds the node's index plus one, then the four words of its hash. */
  private static final int SLOT_LENGTH = 5;

  private final long[][] slotsByLevel = new long[Long.SIZE][];

  /** {@code leafSlotCount} is a power of two. All levels together take 80 bytes for each. */
  MerkleNodeCache(int leafSlotCount) {
    Arrays.setAll(
        slotsByLevel,
        level ->
            new long[SLOT_LENGTH * (int) Math.max(MIN_SLOT_COUNT, (long) leafSlotCount >> level)]);
  }

  synchronized void putAll(List<MerkleNode> nodes) {
    for (MerkleNode node : nodes) {
      long[] slots = slotsByLevel[node.level()];
      int offset = getOffset(slots, node.index());
      slots[offset] = node.index() + 1;
      slots[offset + 1] = node.hash().word0();
      slots[offset + 2] = node.hash().word1();
      slots[offset + 3] = node.hash().word2();
      slots[offset + 4] = node.hash().word3();
    }
  }

  synchronized @Nullable Digest find(int level, long index) {
    long[] slots = slotsByLevel[level];
    int offset = getOffset(slots, index);
    return slots[offset] == index + 1
        ? new Digest(slots[offset + 1], slots[offset + 2], slots[offset + 3], slots[offset + 4])
        : null;
  }

  private static int getOffset(long[] slots, long index) {
    return SLOT_LENGTH * (int) (index & (slots.length / SLOT_LENGTH - 1));
  }
}
