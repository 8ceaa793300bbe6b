package coop.cirrane.ledger.values;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.values.ValueHashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A node of the B+ tree. Its slots are leaves at level 0, and pages above. They are hashed by three
 * levels of ternary nodes, numbered as in a heap: node {@code n} has the children {@code 3n + 1} to
 * {@code 3n + 3}, and slot 0 is node 13.
 *
 * <p>A page changes only between its creation and {@link #updateHashes}, before it is shared.
 */
final class Page {
  static final int ARITY = ValueHashes.MAX_CHILD_COUNT;
  static final int NODE_LEVEL_COUNT = 3;
  static final int MAX_SLOT_COUNT = ARITY * ARITY * ARITY;
  static final int FIRST_SLOT_NODE = 1 + ARITY + ARITY * ARITY;
  static final byte[] LEAST_KEY = {};

  /** The sequence number of a page that equals its row. */
  static final long CLEAN = Long.MAX_VALUE;

  private static final int OBJECT_OVERHEAD_BYTES = 176;
  private static final int DETAIL_WORDS = LeafSummary.WORD_COUNT;
  private static final Page[] NO_CHILDREN = {};
  private static final long[] NO_DETAILS = {};

  final int level;

  /** Above level 0, each is the low key of its child; see {@link RowKeys#forPage}. */
  PageKeys keys;

  /** A child is null if it and all pages under it equal their rows. */
  @Nullable Page[] children;

  /** The first log whose changes the row of this page may lack. */
  long dirtySequence = CLEAN;

  /** At most the {@link #dirtySequence} of each page of this subtree. */
  long oldestSequence = CLEAN;

  /** Whether the update that created this version of the page split it or one of its children. */
  boolean isRestructured;

  /** The hashes of the nodes, by number. */
  private byte[] hashes;

  /** At level 0, the rest of each slot's {@link LeafSummary}. */
  private long[] details;

  /** A bit for each slot that has changed since the last {@link #updateHashes}. */
  private int changedSlots;

  private Page(int level, PageKeys keys, @Nullable Page[] children, byte[] hashes, long[] details) {
    this.level = level;
    this.keys = keys;
    this.children = children;
    this.hashes = hashes;
    this.details = details;
  }

  static Page createEmpty(int level) {
    byte[] hashes = Arrays.copyOf(MerkleHashes.EMPTY_ROOT.toBytes(), getHashOffset(0));
    return new Page(level, PageKeys.EMPTY, NO_CHILDREN, hashes, NO_DETAILS);
  }

  /** Returns a page that needs {@link #updateHashes}. */
  static Page decode(int level, byte[] row) {
    ByteReader reader = new ByteReader(row);
    PageKeys keys = PageKeys.read(reader);
    int size = keys.size();
    byte[] hashes = new byte[getHashOffset(size)];
    System.arraycopy(row, reader.getOffset(), hashes, getHashOffset(0), size * Digest.LENGTH);
    reader.skipFixed(size * Digest.LENGTH);
    Page page =
        level == 0
            ? new Page(level, keys, NO_CHILDREN, hashes, new long[size * DETAIL_WORDS])
            : new Page(level, keys, new Page[size], hashes, NO_DETAILS);
    for (int index = 0; index < page.details.length; index++) {
      page.details[index] = VarLongs.read(reader);
    }
    page.changedSlots = (1 << size) - 1;
    return page;
  }

  private byte[] encode() {
    ByteWriter writer =
        new ByteWriter(keys.getMemoryByteCount() + size() * Digest.LENGTH + 4 * details.length);
    keys.write(writer);
    writer.writeFixed(hashes, getHashOffset(0), size() * Digest.LENGTH);
    for (long word : details) {
      VarLongs.write(writer, word);
    }
    return writer.toBytes();
  }

  void writeRow(byte[] lowKey, RowChanges changes) {
    changes.putRow(RowKeys.forPage(level, lowKey), encode());
  }

  int size() {
    return keys.size();
  }

  int getMemoryByteCount() {
    return OBJECT_OVERHEAD_BYTES
        + keys.getMemoryByteCount()
        + hashes.length
        + Long.BYTES * details.length
        + Integer.BYTES * children.length;
  }

  Digest getNodeHash(int nodeNumber) {
    return Digest.fromBytes(hashes, nodeNumber * Digest.LENGTH);
  }

  Digest getSlotHash(int index) {
    return getNodeHash(FIRST_SLOT_NODE + index);
  }

  LeafSummary getLeaf(int index) {
    return LeafSummary.fromWords(getSlotHash(index), details, index * DETAIL_WORDS);
  }

  /** Returns the child, from its row if it is not in memory. */
  Page getChild(int index, RowSource rows, ValueHashes hasher) {
    Page child = children[index];
    if (child == null) {
      child = decodeChild(index, rows);
      child.updateHashes(hasher);
      checkState(
          child.getNodeHash(0).equals(getSlotHash(index)),
          "a stored page of level %s is not of this version of the map of values",
          child.level);
    }
    return child;
  }

  Page decodeChild(int index, RowSource rows) {
    return decode(level - 1, rows.getRow(RowKeys.forPage(level - 1, keys.getKey(index))));
  }

  boolean isChanged() {
    return changedSlots != 0;
  }

  int getChangedSlots() {
    return changedSlots;
  }

  /** Returns a version whose slots may be changed, or else only its children and sequences. */
  Page copy(boolean copiesSlots) {
    Page copy =
        new Page(
            level,
            keys,
            level == 0 ? children : children.clone(),
            copiesSlots ? hashes.clone() : hashes,
            copiesSlots && level == 0 ? details.clone() : details);
    copy.dirtySequence = dirtySequence;
    copy.oldestSequence = oldestSequence;
    return copy;
  }

  void setLeaf(int index, LeafSummary leaf) {
    System.arraycopy(leaf.hash().toBytes(), 0, hashes, getHashOffset(index), Digest.LENGTH);
    leaf.copyWords(details, index * DETAIL_WORDS);
    changedSlots |= 1 << index;
  }

  void setChild(int index, Page child) {
    children[index] = child;
    changedSlots |= 1 << index;
  }

  /** Adds an unset slot, which may take the page one above {@link #MAX_SLOT_COUNT}. */
  void insertSlot(int index, byte[] key) {
    int laterCount = size() - index;
    hashes = Arrays.copyOf(hashes, hashes.length + Digest.LENGTH);
    System.arraycopy(
        hashes, getHashOffset(index), hashes, getHashOffset(index + 1), laterCount * Digest.LENGTH);
    if (level == 0) {
      details = Arrays.copyOf(details, details.length + DETAIL_WORDS);
      System.arraycopy(
          details,
          index * DETAIL_WORDS,
          details,
          (index + 1) * DETAIL_WORDS,
          laterCount * DETAIL_WORDS);
    } else {
      children = Arrays.copyOf(children, size() + 1);
      System.arraycopy(children, index, children, index + 1, laterCount);
    }
    keys = keys.insertKey(index, key);
    changedSlots |= (1 << size()) - (1 << index);
  }

  /** Moves the upper half of the slots to a new page, and returns it. */
  Page splitUpperHalf() {
    int size = size();
    int half = size / 2;
    Page upper = copy(false);
    upper.retainSlots(half, size);
    retainSlots(0, half);
    return upper;
  }

  private void retainSlots(int fromIndex, int toIndex) {
    keys = PageKeys.create(keys.listKeys(fromIndex, toIndex));
    hashes = Arrays.copyOfRange(hashes, fromIndex * Digest.LENGTH, getHashOffset(toIndex));
    if (level == 0) {
      details = Arrays.copyOfRange(details, fromIndex * DETAIL_WORDS, toIndex * DETAIL_WORDS);
    } else {
      children = Arrays.copyOfRange(children, fromIndex, toIndex);
    }
    changedSlots = (1 << size()) - 1;
    isRestructured = true;
  }

  void copyChildHash(int index, Page child) {
    System.arraycopy(child.hashes, 0, hashes, getHashOffset(index), Digest.LENGTH);
  }

  /** Hashes the nodes above the changed slots. */
  void updateHashes(ValueHashes hasher) {
    int changedNodes = changedSlots;
    int nodeCount = size();
    for (int firstNode = FIRST_SLOT_NODE; firstNode > 0; firstNode /= ARITY) {
      int changedParents = 0;
      for (int index = 0; index < nodeCount; index += ARITY) {
        if ((changedNodes >>> index & ((1 << ARITY) - 1)) != 0) {
          changedParents |= 1 << (index / ARITY);
          hasher.hashNode(
              hashes,
              (firstNode + index) * Digest.LENGTH,
              Math.min(ARITY, nodeCount - index),
              hashes,
              (firstNode + index) / ARITY * Digest.LENGTH);
        }
      }
      changedNodes = changedParents;
      nodeCount = Math.ceilDiv(nodeCount, ARITY);
    }
    changedSlots = 0;
  }

  private static int getHashOffset(int slotIndex) {
    return (FIRST_SLOT_NODE + slotIndex) * Digest.LENGTH;
  }
}
