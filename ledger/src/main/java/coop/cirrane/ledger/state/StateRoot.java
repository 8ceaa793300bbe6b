package coop.cirrane.ledger.state;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.ledger.v1.RecentLeaders;
import java.util.List;

/**
 * The preimage of a header's {@code stateHash}.
 *
 * @param boundaryHeight the height of the last boundary block
 * @param pendingChanges the passed changes that the next boundary applies
 * @param idFloorMs the deadline below which the IDs of opened proposals are deleted
 */
public record StateRoot(
    EntryLog entries,
    RecentLeaders leaders,
    long boundaryHeight,
    List<SnapshotChange> pendingChanges,
    long idFloorMs,
    StateLog log)
    implements Encodable {
  private static final long ID_DELETION_INTERVAL_MS = 60_000;

  /** Returns {@link #idFloorMs} after a block with the time {@code timestampMs}. */
  public static long getIdFloorMs(long timestampMs) {
    return timestampMs - timestampMs % ID_DELETION_INTERVAL_MS;
  }

  public static StateRoot createInitial(Digest ledgerId) {
    return new StateRoot(
        new EntryLog(0, ledgerId, List.of()), RecentLeaders.EMPTY, 0, List.of(), 0, StateLog.EMPTY);
  }

  public static StateRoot read(ByteReader reader) {
    return new StateRoot(
        EntryLog.read(reader),
        RecentLeaders.read(reader),
        reader.readLong(),
        reader.readList(EpochTransition.MAX_CHANGE_COUNT, SnapshotChange::read),
        reader.readLong(),
        StateLog.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .write(entries)
        .write(leaders)
        .writeLong(boundaryHeight)
        .writeList(pendingChanges)
        .writeLong(idFloorMs)
        .write(log);
  }

  public Digest computeHash() {
    return Domain.STATE.hash(this);
  }
}
