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
import java.util.Optional;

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

  /** Returns the epoch whose node indexes and weights this entry uses. */
  public long getWeightEpoch() {
    return content instanceof Decision decision
        ? decision.count().map(Decision.Count::weightEpoch).orElse(epoch)
        : epoch;
  }

  /** Returns the hash of the evidence that an offense or a conflict names. */
  public Optional<Digest> findEvidenceHash() {
    return switch (content) {
      case Offense offense -> Optional.of(offense.evidenceHash());
      case Conflict conflict -> Optional.of(conflict.evidenceHash());
      case Decision _, EpochChange _ -> Optional.empty();
    };
  }

  /** What an entry records. */
  public sealed interface Content extends Encodable {
    static Content read(ByteReader reader) {
      return switch (reader.readTag(6)) {
        case 0 -> Decision.read(reader, false, false);
        case 1 ->
            new Offense(
                reader.readString(Limits.MAX_IDENTIFIER_LENGTH), reader.readLong(),
                reader.readEnum(OffenseKind.values()), Digest.read(reader));
        case 2 -> new EpochChange(Digest.read(reader));
        case 3 -> Decision.read(reader, true, false);
        case 4 -> Decision.read(reader, true, true);
        default ->
            new Conflict(
                reader.readString(Limits.MAX_IDENTIFIER_LENGTH),
                reader.readLong(),
                reader.readEnum(OffenseKind.values()),
                reader.readEnum(Conflict.Cause.values()),
                reader.readLong(),
                Digest.read(reader));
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
   * @param count present exactly if the entry's epoch has rules version 4 or later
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
      List<Long> furtherKeyVersions,
      Optional<Count> count)
      implements Content {
    /**
     * When, and under which snapshot, the ballots were counted.
     *
     * @param weightEpoch the epoch whose node indexes, weights and thresholds the decision uses
     * @param countedMs the earlier of the entry's time and the proposal's deadline
     * @param previousIndexes for a passed proposal, per change the index of the key's previous
     *     passed entry, or -1; empty for the other outcomes
     */
    public record Count(
        long proposalNumber, long weightEpoch, long countedMs, List<Long> previousIndexes)
        implements Encodable {
      public Count {
        Limits.checkCounter("proposal_number", proposalNumber);
        Limits.checkCounter("weight_epoch", weightEpoch);
        Limits.checkCounter("counted_ms", countedMs);
        previousIndexes = List.copyOf(previousIndexes);
      }

      private static Count read(ByteReader reader) {
        return new Count(
            reader.readLong(),
            reader.readLong(),
            reader.readLong(),
            reader.readList(Limits.MAX_CHANGES_PER_PROPOSAL, ByteReader::readLong));
      }

      @Override
      public void write(ByteWriter writer) {
        writer.writeLong(proposalNumber).writeLong(weightEpoch).writeLong(countedMs);
        writer.writeCount(previousIndexes.size());
        previousIndexes.forEach(writer::writeLong);
      }
    }

    public Decision {
      furtherKeyVersions = List.copyOf(furtherKeyVersions);
    }

    /** Creates a decision of rules versions 1 to 3. */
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
        long keyVersion,
        List<Long> furtherKeyVersions) {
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
          furtherKeyVersions,
          Optional.empty());
    }

    /** Creates a decision of rules versions 1 to 3 that sets at most one key. */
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

    private static Decision read(ByteReader reader, boolean hasKeyList, boolean hasCount) {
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
              hasKeyList
                  ? reader.readList(Limits.MAX_CHANGES_PER_PROPOSAL - 1, ByteReader::readLong)
                  : List.of(),
              hasCount ? Optional.of(Count.read(reader)) : Optional.empty());
      checkArgument(
          hasCount || hasKeyList != decision.furtherKeyVersions.isEmpty(),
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
          .writeByte(count.isPresent() ? 4 : furtherKeyVersions.isEmpty() ? 0 : 3)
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
      if (count.isPresent() || !furtherKeyVersions.isEmpty()) {
        writer.writeCount(furtherKeyVersions.size());
        furtherKeyVersions.forEach(writer::writeLong);
      }
      count.ifPresent(writer::write);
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

  /**
   * Two conflicting signatures of a node that an honest node can have made, from rules version 4
   * on. It assigns no blame, and never counts as an offense.
   *
   * @param causeHeight the height of the fence or of the key change; 0 if it is unknown
   */
  public record Conflict(
      String nodeId,
      long conflictEpoch,
      OffenseKind kind,
      Cause cause,
      long causeHeight,
      Digest evidenceHash)
      implements Content {
    /** Why the node is not blamed. The order of the constants is part of the format. */
    public enum Cause {
      FENCE,
      RETIRED_KEY
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(5)
          .writeString(nodeId)
          .writeLong(conflictEpoch)
          .writeEnum(kind)
          .writeEnum(cause)
          .writeLong(causeHeight)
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
