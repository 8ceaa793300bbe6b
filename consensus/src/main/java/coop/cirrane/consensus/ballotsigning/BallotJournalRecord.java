package coop.cirrane.consensus.ballotsigning;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.RangeChoices;
import java.util.List;

/** One record of the ballot signer's journal. */
public sealed interface BallotJournalRecord extends Encodable {
  /**
   * No record of the vote signer starts with this byte or a higher one, so both can share a log.
   */
  int FIRST_TAG = 0x40;

  static BallotJournalRecord read(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag - FIRST_TAG) {
      case 0 ->
          new VerifiedEpoch(
              Digest.read(reader), Snapshot.read(reader), reader.readCount(Limits.MAX_NODE_COUNT));
      case 1 -> new Voter(reader.readCount(Integer.MAX_VALUE));
      case 2 ->
          new Choices(
              reader.readList(BallotResult.Status.MAX_OPENING_COUNT, ChainBlock::read),
              RangeChoices.read(reader));
      case 3 -> new Resolution(Digest.read(reader), reader.readBoolean());
      case 4 -> new FinalTime(reader.readLong(), reader.readLong());
      default -> throw new DecodingException("unknown tag of a ballot journal record: " + tag);
    };
  }

  /**
   * The newest epoch that the signer has reached from the genesis.
   *
   * @param upgradeVoterCount the voters below this number were nodes at the upgrade to rules
   *     version 4; 0 if the genesis has that version
   */
  record VerifiedEpoch(Digest ledgerId, Snapshot snapshot, int upgradeVoterCount)
      implements BallotJournalRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(FIRST_TAG).write(ledgerId).write(snapshot).writeCount(upgradeVoterCount);
    }
  }

  /** The following choices are those of this voter, and earlier ones are a predecessor's. */
  record Voter(int voterNumber) implements BallotJournalRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(FIRST_TAG + 1).writeCount(voterNumber);
    }
  }

  /**
   * Binding choices.
   *
   * @param openings the blocks that opened some of the numbers and are not final; all other numbers
   *     are final
   */
  record Choices(List<ChainBlock> openings, RangeChoices choices) implements BallotJournalRecord {
    public Choices {
      openings = List.copyOf(openings);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(FIRST_TAG + 2).writeList(openings).write(choices);
    }
  }

  /** An opening with choices is final, or a final block excludes it. */
  record Resolution(Digest openingHash, boolean isFinal) implements BallotJournalRecord {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(FIRST_TAG + 3).write(openingHash).writeBoolean(isFinal);
    }
  }

  /** A final block has this time, and all numbers below {@code endNumber} were opened by then. */
  record FinalTime(long timestampMs, long endNumber) implements BallotJournalRecord {
    public FinalTime {
      Limits.checkCounter("endNumber", endNumber);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(FIRST_TAG + 4).writeLong(timestampMs).writeLong(endNumber);
    }
  }
}
