package coop.cirrane.ledger.state;

import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The proposals that finalized blocks opened and whose deadline has not passed. Those with a near
 * deadline are in memory only, at 16 bytes each; the others have one row each. Both are grouped by
 * deadline, so a whole group is dropped at once, and a lookup reads the store only if its group has
 * a row.
 */
public final class OpenedIndex {
  private final StateTable table;
  private final NavigableMap<Long, Group> groups = new TreeMap<>();
  private long timestampMs;

  /**
   * The last expired set, for the next group. Growing a new one leaves garbage in the old
   * generation.
   */
  private @Nullable WordPairSet spareIds;

  OpenedIndex(StateTable table) {
    this.table = table;
  }

  /** Loads the finalized state, whose last block has the time {@code tipTimestampMs}. */
  public void loadIds(long tipTimestampMs) {
    timestampMs = tipTimestampMs;
    OpenedList.scanIds(table, true, timestampMs, id -> getGroup(id).addId(id));
  }

  /** Adds the IDs of a block that the store now holds. */
  public void addBlock(Collection<OpenedId> ids, long blockTimestampMs) {
    timestampMs = blockTimestampMs;
    Map<Long, Group> expired = groups.headMap(timestampMs >>> OpenedId.SPARE_BIT_COUNT);
    for (Group group : expired.values()) {
      spareIds = group.ids.isSparse() ? null : group.ids;
    }
    expired.clear();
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
    Group group = new Group(spareIds == null ? new WordPairSet() : spareIds);
    group.ids.clear();
    spareIds = null;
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
   * The IDs of 4,096 consecutive deadlines: the high bits, then the low bits with the deadline's
   * last 12 bits.
   */
  private static final class Group {
    private final WordPairSet ids;
    private boolean hasRows;

    Group(WordPairSet ids) {
      this.ids = ids;
    }

    void addId(OpenedId id) {
      ids.add(id.highBits(), getSecondWord(id));
    }

    boolean containsId(OpenedId id) {
      return ids.contains(id.highBits(), getSecondWord(id));
    }

    private static long getSecondWord(OpenedId id) {
      return id.lowBits() | (id.deadlineMs() & OpenedId.SPARE_BITS);
    }
  }
}
