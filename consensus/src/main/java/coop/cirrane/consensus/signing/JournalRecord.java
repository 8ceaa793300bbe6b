package coop.cirrane.consensus.signing;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import java.util.Optional;

/** One record of the vote signer. Its journal starts with a {@link Floor}. */
public sealed interface JournalRecord extends Encodable {
  /** The content of the journal of a key that has never signed. */
  ImmutableList<JournalRecord> NEW_JOURNAL = ImmutableList.of(new Floor(new EpochView(0, 0)));

  static JournalRecord read(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new Floor(EpochView.read(reader));
      case 1 ->
          new SignedVote(
              reader.readLong(), Statement.read(reader), reader.readOptional(Certificate::read));
      case 3 -> new Stale();
      // In the journals of earlier releases, the tags 2, 4 and 5 hold choices.
      default -> throw new DecodingException("unknown tag of a vote journal record: " + tag);
    };
  }

  /** The journal holds every vote from {@code floor} on. */
  record Floor(EpochView floor) implements JournalRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(0).write(floor);
    }
  }

  /** A vote, with the notarization behind it if it is a finalize vote. */
  record SignedVote(long epoch, Statement statement, Optional<Certificate> notarization)
      implements JournalRecord {
    public EpochView epochView() {
      return new EpochView(epoch, statement.view());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(1).writeLong(epoch).write(statement).writeOptional(notarization);
    }
  }

  /** The journal is known to lack a signature. */
  record Stale() implements JournalRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3);
    }
  }
}
