package coop.cirrane.node.board;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.board.VoteInstruction;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.node.policy.rules.Board;
import coop.cirrane.node.storage.database.DurableRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The instructions that this node has accepted, by proposal. They stay on disk for exports. Those
 * before their deadline are live, and have a position in this process's order of changes. One
 * thread changes it, and any thread can call {@link #listInstructions}.
 */
final class InstructionStore implements AutoCloseable {
  static final String DIRECTORY_NAME = "instructions.db";
  static final int MAX_LIVE_PROPOSAL_COUNT = 65_536;

  /** Each choice of each officer of a full board. */
  static final int MAX_INSTRUCTIONS_PER_PROPOSAL = 3 * Board.MAX_OFFICER_COUNT;

  private static final int INSTRUCTIONS_TAG = 0;
  private static final int DEADLINE_TAG = 1;

  private record LiveProposal(long deadlineMs, long sequence) {}

  /** All instructions on a proposal. */
  record Row(Digest proposalId, long deadlineMs, List<VoteInstruction> instructions) {}

  private final DurableRows rows;
  private final Predicate<String> isOwnMember;
  private final Map<Digest, LiveProposal> liveById = new HashMap<>();
  private final NavigableMap<Long, Digest> idsBySequence = new TreeMap<>();
  private long lastSequence;

  /** {@code isOwnMember} excludes the instructions of the member that had this directory before. */
  InstructionStore(Path dataDirectory, long ledgerTimeMs, Predicate<String> isOwnMember)
      throws IOException {
    this.isOwnMember = isOwnMember;
    rows =
        new DurableRows(
            dataDirectory.resolve(DIRECTORY_NAME),
            "delete it and start the node, which then fetches the instructions before their deadlines from the member's other nodes");
    rows.scanRows(
        toDeadlineKey(ledgerTimeMs, Digest.ZERO),
        new byte[] {DEADLINE_TAG + 1},
        (key, _) -> {
          var reader = new ByteReader(key);
          reader.skipFixed(1);
          long deadlineMs = reader.readLong();
          markChanged(Digest.read(reader), deadlineMs);
          return true;
        });
  }

  private static byte[] toKey(Digest proposalId) {
    return new ByteWriter().writeByte(INSTRUCTIONS_TAG).write(proposalId).toBytes();
  }

  private static byte[] toDeadlineKey(long deadlineMs, Digest proposalId) {
    return new ByteWriter()
        .writeByte(DEADLINE_TAG)
        .writeLong(deadlineMs)
        .write(proposalId)
        .toBytes();
  }

  private void markChanged(Digest proposalId, long deadlineMs) {
    LiveProposal previous = liveById.put(proposalId, new LiveProposal(deadlineMs, ++lastSequence));
    if (previous != null) {
      idsBySequence.remove(previous.sequence);
    }
    idsBySequence.put(lastSequence, proposalId);
  }

  List<VoteInstruction> listInstructions(Digest proposalId) {
    byte[] row = rows.findRow(toKey(proposalId));
    return row == null
        ? List.of()
        : ByteReader.decode(
            row,
            reader -> {
              DurableRows.checkVersion(reader);
              return reader.readList(MAX_INSTRUCTIONS_PER_PROPOSAL, VoteInstruction::read).stream()
                  .filter(instruction -> isOwnMember.test(instruction.memberId()))
                  .toList();
            });
  }

  /** Returns when the rows are durable. Throws {@link ApiException} if they exceed a limit. */
  void writeRows(Collection<Row> changedRows) throws IOException {
    long addedCount =
        changedRows.stream().filter(row -> !liveById.containsKey(row.proposalId)).count();
    if (liveById.size() + addedCount > MAX_LIVE_PROPOSAL_COUNT) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "the node holds instructions on at most "
              + MAX_LIVE_PROPOSAL_COUNT
              + " proposals before their deadlines");
    }
    List<StateChange> changes = new ArrayList<>();
    for (Row row : changedRows) {
      checkState(row.instructions.size() <= MAX_INSTRUCTIONS_PER_PROPOSAL);
      ByteWriter writer = new ByteWriter().writeByte(DurableRows.ROW_VERSION);
      changes.add(
          new StateChange.Put(toKey(row.proposalId), writer.writeList(row.instructions).toBytes()));
      changes.add(
          new StateChange.Put(
              toDeadlineKey(row.deadlineMs, row.proposalId), new byte[] {DurableRows.ROW_VERSION}));
    }
    rows.writeChanges(changes);
    changedRows.forEach(row -> markChanged(row.proposalId, row.deadlineMs));
  }

  long getLastSequence() {
    return lastSequence;
  }

  /**
   * Returns a view of the live proposals that changed after {@code sequence}, by their sequence.
   */
  SortedMap<Long, Digest> listLiveProposals(long sequence) {
    return idsBySequence.tailMap(sequence, false);
  }

  void removeExpiredProposals(long ledgerTimeMs) {
    liveById.values().removeIf(live -> live.deadlineMs < ledgerTimeMs);
    idsBySequence.values().retainAll(liveById.keySet());
  }

  @Override
  public void close() {
    rows.close();
  }
}
