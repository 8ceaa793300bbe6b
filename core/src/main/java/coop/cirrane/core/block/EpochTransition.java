package coop.cirrane.core.block;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.crypto.SignatureScheme;
import java.util.List;

/**
 * The link from one epoch to the next.
 *
 * @param closingHead the head of the boundary block or of one of its tail blocks
 * @param changes the edits that produce the snapshot that {@code closingHead} names
 */
public record EpochTransition(Head closingHead, List<SnapshotChange> changes) implements Encodable {
  public static final int MAX_CHANGE_COUNT = 8_192;

  public EpochTransition {
    checkArgument(closingHead.header().closesEpoch(), "closing_head does not close its epoch");
    checkArgument(
        changes.size() <= MAX_CHANGE_COUNT,
        "change count must be <= %s, got %s",
        MAX_CHANGE_COUNT,
        changes.size());
    changes = List.copyOf(changes);
  }

  public static EpochTransition read(ByteReader reader) {
    return new EpochTransition(
        Head.read(reader), reader.readList(MAX_CHANGE_COUNT, SnapshotChange::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(closingHead).writeList(changes);
  }

  /**
   * Returns the epoch after {@code closedEpoch}. Throws {@link IllegalArgumentException} unless
   * {@code closedEpoch} finalized the head and the changes produce the snapshot that it names.
   */
  public Epoch verifyAndApply(SignatureScheme scheme, Epoch closedEpoch) {
    checkArgument(
        closingHead.verify(scheme, closedEpoch),
        "closing_head has no valid finalization under epoch %s",
        closedEpoch.number());
    Snapshot next =
        SnapshotChange.applyAll(closedEpoch.snapshot(), closedEpoch.number() + 1, changes);
    checkArgument(
        next.hash().equals(closingHead.header().nextSnapshotHash()),
        "changes of epoch %s do not produce next_snapshot_hash",
        closedEpoch.number());
    // No signature covers the list itself, so only one list is accepted.
    checkArgument(
        changes.equals(SnapshotChange.computeDifference(closedEpoch.snapshot(), next)),
        "changes of epoch %s are redundant or out of order",
        closedEpoch.number());
    return new Epoch(closedEpoch.genesis(), next);
  }
}
