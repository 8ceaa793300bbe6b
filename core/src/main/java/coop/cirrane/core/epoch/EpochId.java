package coop.cirrane.core.epoch;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;

/** Names the ledger and the snapshot under which a node signs. */
public record EpochId(Digest ledgerId, long epoch, Digest snapshotHash) implements Encodable {
  public static EpochId read(ByteReader reader) {
    return new EpochId(Digest.read(reader), reader.readLong(), Digest.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(ledgerId).writeLong(epoch).write(snapshotHash);
  }

  /** Returns a writer that holds the prefix of every vote and sheet. */
  public ByteWriter startMessage(Domain domain) {
    return domain.startMessage(ledgerId).writeLong(epoch).write(snapshotHash);
  }
}
