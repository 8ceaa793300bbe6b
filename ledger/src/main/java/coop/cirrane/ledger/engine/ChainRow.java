package coop.cirrane.ledger.engine;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.state.EntryLog;
import coop.cirrane.ledger.state.StateLog;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;
import java.util.List;
import java.util.Optional;

/**
 * The row that each block of rules version 4 writes.
 *
 * @param headerLog the leaves before the block's own, which its child appends
 * @param conversionKey where {@link LegacyConversion#convertRows} continues; empty once it is done
 */
record ChainRow(EntryLog headerLog, Optional<byte[]> conversionKey) implements Encodable {
  static ChainRow load(StateReader rows, boolean needsConversion) {
    byte[] row = rows.getState(EngineKeys.CHAIN.createKey());
    if (row == null) {
      return new ChainRow(
          new EntryLog(0, Digest.ZERO, List.of()),
          needsConversion ? Optional.of(StateKeys.forCommittedStart()) : Optional.empty());
    }
    return ByteReader.decode(
        row,
        reader ->
            new ChainRow(
                EntryLog.read(reader),
                reader.readOptional(_ -> reader.readBytes(StateLog.MAX_KEY_BYTES))));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(headerLog).writeBoolean(conversionKey.isPresent());
    conversionKey.ifPresent(writer::writeBytes);
  }
}
