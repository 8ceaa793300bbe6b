package coop.cirrane.core.ballot;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.EpochId;

/** A node's choices for the batch that the block with header hash {@code openingHash} opened. */
public record Sheet(Digest openingHash, ChoiceVector choices) implements Encodable {
  public static Sheet read(ByteReader reader) {
    return new Sheet(Digest.read(reader), ChoiceVector.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(openingHash).write(choices);
  }

  public byte[] toSignedBytes(EpochId epochId) {
    return epochId.startMessage(Domain.SHEET).write(this).toBytes();
  }

  /** The signing rule for sheets: returns whether one node must not sign both in one epoch. */
  public boolean conflictsWith(Sheet other) {
    return openingHash.equals(other.openingHash) && choices.conflictsWith(other.choices);
  }
}
