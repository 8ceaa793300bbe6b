package coop.cirrane.ledger.table;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import java.util.List;

/**
 * The directory row, which gives each of the three namespaces of the state table its role: the
 * active state, the state that re-executes skipped blocks, and the staging area of a checkpoint.
 *
 * @param backfill 0 if no block is missing
 * @param backfillEndHeight the last block that a checkpoint skipped
 */
public record Namespaces(byte active, byte backfill, long backfillEndHeight) {
  private static final byte[] KEY = {0};

  public static Namespaces read(StateReader store) {
    byte[] row = store.getState(KEY);
    return row == null
        ? new Namespaces((byte) 1, (byte) 0, 0)
        : ByteReader.decode(
            row,
            reader ->
                new Namespaces(
                    (byte) reader.readByte(), (byte) reader.readByte(), reader.readLong()));
  }

  public byte getStaging() {
    byte namespace = 1;
    while (namespace == active || namespace == backfill) {
      namespace++;
    }
    return namespace;
  }

  /** Returns the namespace of the state with the lowest height. */
  public byte getOldest() {
    return backfill == 0 ? active : backfill;
  }

  /** Activates the staged checkpoint. The oldest state is kept, to backfill from. */
  public List<StateChange> activateStaging(long height) {
    return backfill == 0
        ? List.of(new Namespaces(getStaging(), active, height).toPut())
        : List.of(new Namespaces(getStaging(), backfill, height).toPut(), createDeletion(active));
  }

  /** Also drops an unfinished checkpoint, because the staging namespace may change. */
  public List<StateChange> endBackfill() {
    return List.of(
        new Namespaces(active, (byte) 0, 0).toPut(),
        createDeletion(backfill),
        createDeletion(getStaging()));
  }

  private StateChange toPut() {
    return new StateChange.Put(
        KEY,
        new ByteWriter()
            .writeByte(active)
            .writeByte(backfill)
            .writeLong(backfillEndHeight)
            .toBytes());
  }

  private static StateChange createDeletion(byte namespace) {
    return new StateChange.DeleteRange(new byte[] {namespace}, new byte[] {(byte) (namespace + 1)});
  }
}
