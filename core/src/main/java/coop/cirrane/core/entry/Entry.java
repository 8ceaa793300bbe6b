package coop.cirrane.core.entry;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.merkle.MerkleHashes;
import java.util.List;

/** One slot of the ledger. Its hash is its RFC 9162 leaf hash; entry 0 follows the ledger ID. */
public record Entry(long index, Digest previousHash, long epoch, long timestampMs, Content content)
    implements Encodable {
  public static final int MAX_REASON_BYTES = 512;

  public static Entry read(ByteReader reader) {
    return new Entry(
        reader.readLong(),
        Digest.read(reader),
        reader.readLong(),
        reader.readLong(),
        Content.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(index)
        .write(previousHash)
        .writeLong(epoch)
        .writeLong(timestampMs)
        .write(content);
  }

  public Digest computeHash() {
    return MerkleHashes.hashLeaf(this);
  }

  /** What an entry records. */
  public sealed interface Content extends Encodable {
    static Content read(ByteReader reader) {
      return switch (reader.readTag(4)) {
        case 0 -> Decision.read(reader, false);
        case 1 ->
            new Offense(
                reader.readString(Limits.MAX_IDENTIFIER_LENGTH), reader.readLong(),
                reader.readEnum(OffenseKind.values()), Digest.read(reader));
        case 2 -> new EpochChange(Digest.read(reader));
        default -> Decision.read(reader, true);
      };
    }
  }

  /**
   * The outcome of a proposal.
   *
   * @param reason why the proposal is superseded; empty for the other outcomes
   * @param position the proposal's index in the batch that {@code openingHash} opened
   * @param ballotsHash see {@link #hashBallots}
   * @param keyVersion the version that a passed proposal gave its first key; 0 for the other
   *     outcomes
   * @param furtherKeyVersions the versions that a passed proposal gave its other keys, in order
   */
  public record Decision(
      Digest proposalId,
      Outcome outcome,
      String reason,
      Digest openingHash,
      int position,
      Digest ballotsHash,
      long yesWeight,
      long noWeight,
      long abstainWeight,
      long keyVersion,
      List<Long> furtherKeyVersions)
      implements Content {
    public Decision {
      furtherKeyVersions = List.copyOf(furtherKeyVersions);
    }

    /** Creates a decision that sets at most one key. */
    public Decision(
        Digest proposalId,
        Outcome outcome,
        String reason,
        Digest openingHash,
        int position,
        Digest ballotsHash,
        long yesWeight,
        long noWeight,
        long abstainWeight,
        long keyVersion) {
      this(
          proposalId,
          outcome,
          reason,
          openingHash,
          position,
          ballotsHash,
          yesWeight,
          noWeight,
          abstainWeight,
          keyVersion,
          List.of());
    }

    private static Decision read(ByteReader reader, boolean hasFurtherKeys) {
      Decision decision =
          new Decision(
              Digest.read(reader),
              reader.readEnum(Outcome.values()),
              reader.readString(MAX_REASON_BYTES),
              Digest.read(reader),
              reader.readInt(),
              Digest.read(reader),
              reader.readLong(),
              reader.readLong(),
              reader.readLong(),
              reader.readLong(),
              hasFurtherKeys
                  ? reader.readList(Limits.MAX_CHANGES_PER_PROPOSAL - 1, ByteReader::readLong)
                  : List.of());
      checkArgument(
          hasFurtherKeys != decision.furtherKeyVersions.isEmpty(),
          "further_key_versions must not be empty");
      return decision;
    }

    /** Returns the version that the change at {@code changeIndex} gave its key, or 0 if none. */
    public long getKeyVersion(int changeIndex) {
      return changeIndex == 0 || furtherKeyVersions.isEmpty()
          ? keyVersion
          : furtherKeyVersions.get(changeIndex - 1);
    }

    /** Hashes the counted ballots of one proposal, given as one choice per node index. */
    public static Digest hashBallots(ChoiceVector choicesByNode) {
      return Domain.BALLOTS.hash(choicesByNode);
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(furtherKeyVersions.isEmpty() ? 0 : 3)
          .write(proposalId)
          .writeEnum(outcome)
          .writeString(reason)
          .write(openingHash)
          .writeInt(position)
          .write(ballotsHash)
          .writeLong(yesWeight)
          .writeLong(noWeight)
          .writeLong(abstainWeight)
          .writeLong(keyVersion);
      if (!furtherKeyVersions.isEmpty()) {
        writer.writeCount(furtherKeyVersions.size());
        furtherKeyVersions.forEach(writer::writeLong);
      }
    }
  }

  /** A proven breach of a signing rule. The block that adds this entry holds the evidence. */
  public record Offense(String nodeId, long offenseEpoch, OffenseKind kind, Digest evidenceHash)
      implements Content {
    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(1)
          .writeString(nodeId)
          .writeLong(offenseEpoch)
          .writeEnum(kind)
          .write(evidenceHash);
    }
  }

  /** The last entry of an epoch. */
  public record EpochChange(Digest nextSnapshotHash) implements Content {
    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(2).write(nextSnapshotHash);
    }
  }
}
