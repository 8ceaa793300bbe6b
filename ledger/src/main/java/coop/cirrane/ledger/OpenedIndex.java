package coop.cirrane.ledger;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The proposals that finalized blocks opened and whose deadline has not passed. Those with a near
 * deadline are in memory only, at 16 bytes each; the others have one row each. Both are grouped by
 * deadline, so a whole group is dropped at once, and a lookup reads the store only if its group has
 * a row.
 */
final class OpenedIndex {
  private final StateTable table;
  private final NavigableMap<Long, Group> groups = new TreeMap<>();
  private long timestampMs;

  OpenedIndex(StateTable table) {
    this.table = table;
  }

  /** Loads the finalized state, whose last block has the time {@code tipTimestampMs}. */
  void loadIds(long tipTimestampMs) {
    timestampMs = tipTimestampMs;
    OpenedList.scanIds(table, true, timestampMs, id -> getGroup(id).addId(id));
  }

  /** Adds the IDs of a block that the store now holds. */
  void addBlock(Collection<OpenedId> ids, long blockTimestampMs) {
    timestampMs = blockTimestampMs;
    groups.headMap(timestampMs >>> OpenedId.SPARE_BIT_COUNT).clear();
    for (OpenedId id : ids) {
      if (OpenedList.isNear(id.deadlineMs(), timestampMs)) {
        getGroup(id).addId(id);
      } else {
        Group group = groups.get(getGroupNumber(id));
        if (group != null) {
          group.hasRows = true;
        }
      }
    }
  }

  boolean containsId(OpenedId id) {
    if (id.deadlineMs() < timestampMs) {
      return false;
    }
    // Unfinalized blocks are a little ahead of the finalized time. The bound limits the groups.
    if (id.deadlineMs() - timestampMs > 2 * OpenedList.NEAR_INTERVAL_MS) {
      return hasRow(id);
    }
    Group group = getGroup(id);
    return group.containsId(id) || (group.hasRows && hasRow(id));
  }

  private boolean hasRow(OpenedId id) {
    return table.getState(StateKeys.forOpenedId(id)) != null;
  }

  private static long getGroupNumber(OpenedId id) {
    return id.deadlineMs() >>> OpenedId.SPARE_BIT_COUNT;
  }

  private Group getGroup(OpenedId id) {
    Group group = groups.get(getGroupNumber(id));
    return group != null ? group : createGroup(getGroupNumber(id));
  }

  private Group createGroup(long number) {
    Group group = new Group();
    table.scanState(
        StateKeys.forOpenedId(OpenedId.createFirst(number << OpenedId.SPARE_BIT_COUNT)),
        StateKeys.forOpenedId(OpenedId.createFirst((number + 1) << OpenedId.SPARE_BIT_COUNT)),
        (_, _) -> {
          group.hasRows = true;
          return false;
        });
    groups.put(number, group);
    return group;
  }

  /**
   * The IDs of 4,096 consecutive deadlines, in a table with linear probing. A slot is two words:
   * the high bits, then the low bits with the deadline's last 12 bits.
   */
  private static final class Group {
    private boolean hasRows;
    private long[] slots = new long[8];
    private int size;

    /** Two zero words mark an empty slot, so the ID that has them is kept here. */
    private boolean hasZeroId;

    void addId(OpenedId id) {
      long secondWord = getSecondWord(id);
      hasZeroId |= (id.highBits() | secondWord) == 0;
      if (++size > slots.length / 8 * 3) {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        for (int index = 0; index < oldSlots.length; index += 2) {
          putWords(oldSlots[index], oldSlots[index + 1]);
        }
      }
      putWords(id.highBits(), secondWord);
    }

    boolean containsId(OpenedId id) {
      long secondWord = getSecondWord(id);
      return (id.highBits() | secondWord) == 0
          ? hasZeroId
          : !isEmptySlot(findSlot(id.highBits(), secondWord));
    }

    private static long getSecondWord(OpenedId id) {
      return id.lowBits() | (id.deadlineMs() & OpenedId.SPARE_BITS);
    }

    private void putWords(long firstWord, long secondWord) {
      int index = findSlot(firstWord, secondWord);
      slots[index] = firstWord;
      slots[index + 1] = secondWord;
    }

    /** Returns the slot that holds the words, or else the empty slot where they belong. */
    private int findSlot(long firstWord, long secondWord) {
      int mask = slots.length - 2;
      int index = (int) firstWord & mask;
      while (!isEmptySlot(index) && (slots[index] != firstWord || slots[index + 1] != secondWord)) {
        index = (index + 2) & mask;
      }
      return index;
    }

    private boolean isEmptySlot(int index) {
      return (slots[index] | slots[index + 1]) == 0;
    }
  }
}
