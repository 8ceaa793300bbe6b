package coop.cirrane.node.disk;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.vote.EpochView;

/** The journal records in which the releases up to 0.3.0 kept their choices. */
public final class ReleasedRecords {
  private ReleasedRecords() {}

  public static Encodable createSignedSheet(
      EpochView opening, Digest openingHash, ChoiceVector choices) {
    return writer -> writer.writeByte(2).write(opening).write(openingHash).write(choices);
  }

  static Encodable createLateChoice(Digest openingHash, int position, Choice choice) {
    return writer ->
        writer
            .writeByte(4)
            .write(Digest.ZERO)
            .write(openingHash)
            .writeCount(position)
            .writeLong(9)
            .writeEnum(choice)
            .writeBoolean(true);
  }

  /** Reads a record of one of the three kinds. */
  static Sheet readChoices(ByteReader reader) {
    int tag = reader.readByte();
    if (tag == 2) {
      var _ = EpochView.read(reader);
      return Sheet.read(reader);
    }
    if (tag == 5) {
      Sheet sheet = Sheet.read(reader);
      var _ = reader.readLong();
      return sheet;
    }
    var _ = Digest.read(reader);
    Digest openingHash = Digest.read(reader);
    int position = reader.readCount(Integer.MAX_VALUE);
    var _ = reader.readLong();
    Choice choice = reader.readEnum(Choice.values());
    var _ = reader.readBoolean();
    return new Sheet(
        openingHash,
        ChoiceVector.create(position + 1, index -> index == position ? choice : Choice.BLANK));
  }

  static Encodable createRetainedSheet(Digest openingHash, ChoiceVector choices) {
    return writer -> writer.writeByte(5).write(openingHash).write(choices).writeLong(9);
  }
}
