package coop.cirrane.ledger.page;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The voters that got another signing key at one boundary. The old key may be stolen, so its
 * ballots stop counting on each proposal whose deadline has not passed. A page applies that when it
 * is next used.
 */
public record KeyChanges(long boundaryMs, List<Integer> voterNumbers) {
  public void writeRow(Overlay overlay, long nextEpoch) {
    ByteWriter writer = new ByteWriter().writeLong(boundaryMs).writeCount(voterNumbers.size());
    voterNumbers.forEach(writer::writeCount);
    overlay.insertRow(EngineKeys.KEY_CHANGES.createKey(nextEpoch), writer.toBytes());
  }

  /** Returns the changes since the start of {@code epoch}, oldest first. */
  static List<KeyChanges> listLater(StateReader rows, long epoch) {
    List<KeyChanges> changes = new ArrayList<>();
    rows.scanState(
        EngineKeys.KEY_CHANGES.createKey(epoch + 1),
        EngineKeys.KEY_CHANGES.createKey(Long.MAX_VALUE),
        (_, row) -> changes.add(ByteReader.decode(row, KeyChanges::read)));
    return changes;
  }

  private static KeyChanges read(ByteReader reader) {
    return new KeyChanges(
        reader.readLong(),
        reader.readList(Limits.MAX_NODE_COUNT, _ -> reader.readCount(Integer.MAX_VALUE)));
  }
}
