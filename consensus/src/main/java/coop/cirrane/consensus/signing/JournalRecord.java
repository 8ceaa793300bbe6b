package coop.cirrane.consensus.signing;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import java.util.Optional;

/** One record of the signing journal. A journal starts with a {@link Floor}. */
public sealed interface JournalRecord extends Encodable {
  /** The content of the journal of a key that has never signed. */
  ImmutableList<JournalRecord> NEW_JOURNAL = ImmutableList.of(new Floor(new EpochView(0, 0)));

  static JournalRecord read(ByteReader reader) {
    return switch (reader.readTag(6)) {
      case 0 -> new Floor(EpochView.read(reader));
      case 1 ->
          new SignedVote(
              reader.readLong(), Statement.read(reader), reader.readOptional(Certificate::read));
      case 2 -> new SignedSheet(EpochView.read(reader), Sheet.read(reader));
      case 3 -> new Stale();
      case 4 -> new LateChoice(DeferredChoice.read(reader), reader.readBoolean());
      default -> new RetainedSheet(Sheet.read(reader), reader.readLong());
    };
  }

  /**
   * The journal holds every vote from {@code floor} on, and every sheet for batches opened from
   * there on.
   */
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

  /** Choices signed in the epoch of {@code opening}, which is where the batch counts as opened. */
  record SignedSheet(EpochView opening, Sheet sheet) implements JournalRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).write(opening).write(sheet);
    }
  }

  /** The journal is known to lack a signature. */
  record Stale() implements JournalRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(3);
    }
  }

  /** A choice on a batch that has closed. The node is bound by it, and need not have signed it. */
  sealed interface ClosedChoice extends JournalRecord {
    static ClosedChoice read(ByteReader reader) {
      if (JournalRecord.read(reader) instanceof ClosedChoice choice) {
        return choice;
      }
      throw new DecodingException("the record must be a late choice or a retained sheet");
    }
  }

  /** A choice for a late record. {@code isRecorded} is set once a final block holds that record. */
  record LateChoice(DeferredChoice choice, boolean isRecorded) implements ClosedChoice {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(4).write(choice).writeBoolean(isRecorded);
    }
  }

  /** Choices that the chain may lack for good. No deadline of theirs follows {@code expiryMs}. */
  record RetainedSheet(Sheet sheet, long expiryMs) implements ClosedChoice {
    /** The next floor with a block time replaces it by the latest possible deadline. */
    public static final long UNKNOWN_EXPIRY_MS = Long.MAX_VALUE;

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(5).write(sheet).writeLong(expiryMs);
    }
  }
}
