package coop.cirrane.ledger.state;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The row that names the last applied block. */
public record Tip(BlockHeader header, StateRoot root) implements Encodable {
  public static Optional<Tip> find(StateReader table) {
    return Optional.ofNullable(table.getState(StateKeys.forTip()))
        .map(row -> ByteReader.decode(row, Tip::read));
  }

  public static Tip read(ByteReader reader) {
    int version = reader.readByte();
    checkArgument(
        version == StateTable.FORMAT_VERSION,
        "state format version must be %s, got %s",
        StateTable.FORMAT_VERSION,
        version);
    Tip tip = new Tip(BlockHeader.read(reader), StateRoot.read(reader));
    checkArgument(
        tip.root.computeHash().equals(tip.header.stateHash()),
        "state root does not match stateHash at height %s",
        tip.header.height());
    return tip;
  }

  /** Returns the epoch of the next block, given the rows of this tip's state. */
  public Epoch loadEpoch(Genesis genesis, StateReader table) {
    byte[] row = table.getState(StateKeys.forSnapshot());
    Snapshot snapshot = row == null ? genesis.snapshot() : ByteReader.decode(row, Snapshot::read);
    checkState(
        snapshot
            .hash()
            .equals(header.closesEpoch() ? header.nextSnapshotHash() : header.snapshotHash()),
        "the state at height %s does not belong to this genesis file, or its snapshot is corrupt",
        header.height());
    return new Epoch(genesis, snapshot);
  }

  /** Returns the writes of this tip's block: its hashed rows, and what follows from them. */
  public List<StateChange> listChanges(
      StateTable table, StateRoot parentRoot, Overlay overlay, byte[] logSegment) {
    List<StateChange> changes = new ArrayList<>(overlay.getRows().size() + 16);
    if (root.idFloorMs() > parentRoot.idFloorMs()) {
      changes.add(
          table.createDeleteRange(
              StateKeys.forOpenedId(OpenedId.createFirst(parentRoot.idFloorMs())),
              StateKeys.forOpenedId(OpenedId.createFirst(root.idFloorMs()))));
    }
    for (Map.Entry<byte[], Overlay.Row> row : overlay.getRows().entrySet()) {
      byte[] value = row.getValue().getValue();
      changes.add(
          value == null ? table.createDelete(row.getKey()) : table.createPut(row.getKey(), value));
    }
    for (OpenedId id : overlay.getOpenedIds()) {
      if (!OpenedList.isNear(id.deadlineMs(), header.timestampMs())) {
        changes.add(OpenedList.createIndexRow(table, id));
      }
    }
    for (long old = parentRoot.log().storedHeight(); old < root.log().storedHeight(); old++) {
      changes.add(table.createDelete(StateKeys.forLogSegment(old)));
    }
    changes.add(table.createPut(StateKeys.forLogSegment(header.height()), logSegment));
    changes.add(table.createPut(StateKeys.forTip(), encode()));
    return changes;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeByte(StateTable.FORMAT_VERSION).write(header).write(root);
  }
}
