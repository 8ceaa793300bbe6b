package coop.cirrane.ledger.checkpoint;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;

/** A peer's unverified claim to hold the state at {@code head}. */
public record CheckpointOffer(Head head, byte[] tipRow) implements Encodable {
  public static CheckpointOffer read(ByteReader reader) {
    return new CheckpointOffer(Head.read(reader), reader.readBytes(2 * Limits.MAX_BODY_BYTES));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(head).writeBytes(tipRow);
  }

  public long height() {
    return head.header().height();
  }
}
