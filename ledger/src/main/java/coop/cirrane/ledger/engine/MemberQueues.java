package coop.cirrane.ledger.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateReader;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * From rules version 5 on, the pages with approved proposals that exceeded their member's share of
 * a block's work. Each member has a queue, in which the pages are sorted by number. Each block
 * changes a copy.
 */
final class MemberQueues {
  /** Follows the indexes of the queues in {@link DecisionCursors}. */
  private static final int QUEUE_INDEX = 2;

  /**
   * @param firstPage the last number of the queue's first page
   * @param resumeMs the block time before which the member gets no turn
   */
  private record Head(long firstPage, long resumeMs) {}

  private final Overlay overlay;
  private final long shareWork;

  /** In the order of the members' next turns. */
  private final SequencedMap<String, Head> headsByMember = new LinkedHashMap<>();

  private final Map<String, WorkBudget> sharesByMember = new HashMap<>();
  private boolean isModified;

  /** {@code shareWork} is what one member may use of the sources that all members share. */
  MemberQueues(Overlay overlay, long shareWork) {
    this.overlay = overlay;
    this.shareWork = shareWork;
    byte[] row = overlay.getState(createHeadsKey());
    for (ByteReader reader = new ByteReader(row == null ? new byte[0] : row);
        reader.hasRemaining(); ) {
      headsByMember.put(
          reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
          new Head(reader.readLong(), reader.readLong()));
    }
  }

  static boolean hasQueuedPages(StateReader rows) {
    return rows.getState(createHeadsKey()) != null;
  }

  /** Returns the members that may have a turn at {@code timestampMs}, in order. */
  List<String> listDueMembers(long timestampMs) {
    return List.copyOf(
        Maps.filterValues(headsByMember, head -> head.resumeMs <= timestampMs).keySet());
  }

  boolean hasQueue(String memberId) {
    return headsByMember.containsKey(memberId);
  }

  /** Returns what is left of the member's share in this block. */
  WorkBudget getShare(String memberId) {
    WorkBudget share = sharesByMember.get(memberId);
    if (share == null) {
      share = new WorkBudget(shareWork);
      sharesByMember.put(memberId, share);
    }
    return share;
  }

  /** Does nothing if the member's queue already holds the page. */
  void addPage(String memberId, long lastNumber) {
    byte[] key = createPageKey(memberId, lastNumber);
    if (overlay.getState(key) == null) {
      overlay.insertRow(key, EngineKeys.createMarker());
      headsByMember.merge(
          memberId,
          new Head(lastNumber, 0),
          (head, _) -> new Head(Math.min(head.firstPage, lastNumber), head.resumeMs));
      isModified = true;
    }
  }

  /** Gives the member its next turn after all the others, and not before {@code resumeMs}. */
  void postponeMember(String memberId, long resumeMs) {
    headsByMember.putLast(memberId, new Head(getFirstPage(memberId), resumeMs));
    isModified = true;
  }

  /** Returns the last number of the first page in the member's queue, which must exist. */
  long getFirstPage(String memberId) {
    return requireNonNull(headsByMember.get(memberId)).firstPage;
  }

  void removeFirstPage(String memberId) {
    long lastNumber = getFirstPage(memberId);
    overlay.deleteRow(createPageKey(memberId, lastNumber));
    List<byte[]> keys =
        overlay.listKeys(
            createPageKey(memberId, lastNumber + 1), createPageKey(memberId, Long.MAX_VALUE), 1);
    if (keys.isEmpty()) {
      headsByMember.remove(memberId);
    } else {
      byte[] key = keys.getFirst();
      headsByMember.put(
          memberId, new Head(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES), 0));
    }
    isModified = true;
  }

  void writeRow() {
    if (isModified && headsByMember.isEmpty()) {
      overlay.deleteRow(createHeadsKey());
    } else if (isModified) {
      ByteWriter writer = new ByteWriter();
      headsByMember.forEach(
          (memberId, head) ->
              writer.writeString(memberId).writeLong(head.firstPage).writeLong(head.resumeMs));
      overlay.updateRow(createHeadsKey(), writer.toBytes());
    }
  }

  private static byte[] createHeadsKey() {
    return EngineKeys.DECISION_QUEUE.createKey(QUEUE_INDEX);
  }

  private static byte[] createPageKey(String memberId, long lastNumber) {
    return new ByteWriter()
        .writeFixed(createHeadsKey())
        .writeString(memberId)
        .writeLong(lastNumber)
        .toBytes();
  }
}
