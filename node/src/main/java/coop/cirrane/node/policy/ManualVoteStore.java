package coop.cirrane.node.policy;

import com.google.common.collect.Lists;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.node.storage.database.DurableRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The operator's votes by proposal ID, on disk until their deadlines. The database is created with
 * the first vote. One thread writes, and any thread reads. It can hold the votes of another voter,
 * whose data directory this node has taken over; see {@link OwnVotes}.
 */
final class ManualVoteStore implements AutoCloseable {
  static final String DIRECTORY_NAME = "manual-votes.db";

  private final DurableRows rows;

  /**
   * One vote.
   *
   * @param isRecorded set once the ledger holds a ballot of this node and the outcome
   * @param voterNumber the voter that cast it; earlier releases did not store it
   */
  record Vote(
      Digest proposalId,
      Choice choice,
      long deadlineMs,
      boolean isRecorded,
      OptionalInt voterNumber) {
    Vote(Digest proposalId, Choice choice, long deadlineMs, boolean isRecorded) {
      this(proposalId, choice, deadlineMs, isRecorded, OptionalInt.empty());
    }

    Vote markRecorded() {
      return new Vote(proposalId, choice, deadlineMs, true, voterNumber);
    }

    private static Vote decode(byte[] key, byte[] row) {
      return ByteReader.decode(
          row,
          reader -> {
            DurableRows.checkVersion(reader);
            return new Vote(
                ByteReader.decode(key, Digest::read),
                reader.readEnum(Choice.values()),
                reader.readLong(),
                reader.readBoolean(),
                reader.hasRemaining() ? OptionalInt.of(reader.readInt()) : OptionalInt.empty());
          });
    }

    private StateChange toPut() {
      ByteWriter writer =
          new ByteWriter()
              .writeByte(DurableRows.ROW_VERSION)
              .writeEnum(choice)
              .writeLong(deadlineMs)
              .writeBoolean(isRecorded);
      voterNumber.ifPresent(writer::writeInt);
      return new StateChange.Put(toKey(proposalId), writer.toBytes());
    }
  }

  /** Opens the database if it exists, and moves the votes of a {@link ManualVoteFile} into it. */
  ManualVoteStore(Path dataDirectory) throws IOException {
    ManualVoteFile file = new ManualVoteFile(dataDirectory);
    List<Vote> fileVotes = file.read();
    rows =
        new DurableRows(
            dataDirectory.resolve(DIRECTORY_NAME),
            "delete it, start the node and cast the open votes again");
    writeVotes(fileVotes);
    file.delete();
  }

  private static byte[] toKey(Digest proposalId) {
    return new ByteWriter().write(proposalId).toBytes();
  }

  Optional<Vote> findVote(Digest proposalId) {
    if (!rows.exists()) {
      return Optional.empty();
    }
    byte[] key = toKey(proposalId);
    return Optional.ofNullable(rows.findRow(key)).map(row -> Vote.decode(key, row));
  }

  /** Returns when the votes are durable. */
  void writeVotes(List<Vote> votes) throws IOException {
    rows.writeChanges(Lists.transform(votes, Vote::toPut));
  }

  /** Changes votes without a sync, as the next scan would change them again. */
  void updateVotes(List<Vote> changedVotes, List<Digest> removedIds) {
    List<StateChange> changes = new ArrayList<>(Lists.transform(changedVotes, Vote::toPut));
    removedIds.forEach(id -> changes.add(new StateChange.Delete(toKey(id))));
    rows.writeUnsyncedChanges(changes);
  }

  /** Returns up to {@code limit} votes whose IDs follow {@code afterId}. */
  List<Vote> listVotes(Optional<Digest> afterId, int limit) {
    List<Vote> votes = new ArrayList<>();
    byte[] endKey = new byte[Digest.LENGTH + 1];
    Arrays.fill(endKey, (byte) 0xff);
    rows.scanRows(
        afterId.map(id -> Arrays.copyOf(toKey(id), Digest.LENGTH + 1)).orElse(new byte[0]),
        endKey,
        (key, row) -> votes.add(Vote.decode(key, row)) && votes.size() < limit);
    return votes;
  }

  @Override
  public void close() {
    rows.close();
  }
}
