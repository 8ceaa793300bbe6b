package coop.cirrane.ledger.state;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateTable;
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

  @Override
  public void write(ByteWriter writer) {
    writer.writeByte(StateTable.FORMAT_VERSION).write(header).write(root);
  }
}
