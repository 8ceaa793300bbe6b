package coop.cirrane.core.evidence;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.crypto.SignatureScheme;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** The signatures behind an offense entry or a conflict entry. */
public sealed interface Evidence extends Encodable {
  long epoch();

  OffenseKind kind();

  /** Returns the offenders' indexes in the snapshot of {@link #epoch}, in ascending order. */
  IntStream streamOffenders();

  default Digest computeHash() {
    return Domain.EVIDENCE.hash(this);
  }

  /** Returns the evidence that an entry names and a proof shows. Only a block has an inclusion. */
  default Evidence withoutInclusion() {
    return this;
  }

  /** Returns the evidence for two claims in either order. */
  static OfClaims create(long epoch, SignedClaim claim, SignedClaim otherClaim) {
    return OfClaims.isOrdered(claim, otherClaim)
        ? new OfClaims(epoch, claim, otherClaim)
        : new OfClaims(epoch, otherClaim, claim);
  }

  static Evidence read(ByteReader reader) {
    if (reader.peekByte() < OfRecords.INCLUSION_TAG) {
      return new OfClaims(reader.readLong(), SignedClaim.read(reader), SignedClaim.read(reader));
    }
    int tag = reader.readByte();
    long epoch = reader.readLong();
    int offenderIndex = reader.readCount(Limits.MAX_NODE_COUNT - 1);
    return switch (tag) {
      case OfContradiction.TAG ->
          new OfContradiction(epoch, offenderIndex, reader.readLong(), RangeRecord.read(reader));
      case OfRecords.TAG, OfRecords.INCLUSION_TAG ->
          new OfRecords(
              epoch,
              offenderIndex,
              reader.readLong(),
              EpochRecord.read(reader),
              EpochRecord.read(reader),
              reader.readOptional(Ancestry::read),
              tag == OfRecords.TAG ? Optional.empty() : Optional.of(Inclusion.read(reader)));
      default ->
          new OfChoices(
              epoch,
              offenderIndex,
              ByteBuffer.wrap(reader.readBytes(OfChoices.MAX_CONFLICT_BYTES)));
    };
  }

  private static void checkOffender(long epoch, int offenderIndex) {
    checkArgument(
        epoch >= 0 && offenderIndex >= 0 && offenderIndex < Limits.MAX_NODE_COUNT,
        "epoch must be >= 0 and offenderIndex below %s, got %s and %s",
        Limits.MAX_NODE_COUNT,
        epoch,
        offenderIndex);
  }

  /**
   * Two conflicting claims of one epoch. Every node that signed both is an offender. The canonical
   * form orders the claims by their encodings.
   */
  record OfClaims(long epoch, SignedClaim first, SignedClaim second) implements Evidence {
    public OfClaims {
      checkArgument(epoch >= 0, "epoch must be >= 0, got %s", epoch);
      checkArgument(first.findOffense(second).isPresent(), "the two claims do not conflict");
      checkArgument(isOrdered(first, second), "the two claims are not in canonical order");
      checkArgument(
          first.attestation().streamSigners().anyMatch(second.attestation()::hasSigner),
          "no node signed both claims");
    }

    private static boolean isOrdered(SignedClaim first, SignedClaim second) {
      return Arrays.compareUnsigned(first.encode(), second.encode()) < 0;
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(epoch).write(first).write(second);
    }

    @Override
    public OffenseKind kind() {
      return first.findOffense(second).orElseThrow();
    }

    @Override
    public IntStream streamOffenders() {
      return first.attestation().streamSigners().filter(second.attestation()::hasSigner);
    }

    public boolean verify(SignatureScheme scheme, Epoch offenseEpoch) {
      return offenseEpoch.number() == epoch
          && (offenseEpoch.rulesVersion() < RulesVersion.FOURTH
              || kind() != OffenseKind.CONFLICTING_BALLOTS)
          && first.verify(scheme, offenseEpoch)
          && second.verify(scheme, offenseEpoch);
    }
  }

  /**
   * Two choices of one node in different epochs or with a late record, from rules version 3 on. A
   * rejoin in the chain can excuse them, so only their entry proves an offense.
   *
   * @param conflict an encoded {@code ChoiceConflict}. That holds a header and an entry, whose
   *     packages depend on this one. It wraps a whole array, and is never read or written in place.
   */
  record OfChoices(long epoch, int offenderIndex, ByteBuffer conflict) implements Evidence {
    /** Holds two full late records, the largest entry, two headers and a path. */
    public static final int MAX_CONFLICT_BYTES = 48 << 10;

    /** As the first byte of {@link OfClaims}, it would make the epoch negative. */
    private static final int TAG = 0xff;

    public OfChoices {
      checkOffender(epoch, offenderIndex);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(epoch).writeCount(offenderIndex).writeBytes(conflict.array());
    }

    @Override
    public OffenseKind kind() {
      return OffenseKind.CONFLICTING_BALLOTS;
    }

    @Override
    public IntStream streamOffenders() {
      return IntStream.of(offenderIndex);
    }
  }

  /**
   * Two records of one voter with different choices, from rules version 4 on. {@code
   * RecordEvidence} verifies it. The ledger's state decides whether the voter is to blame.
   *
   * @param proposalNumber the first number on which the records differ
   * @param first its anchor is that of {@code second}, or is below it
   * @param ancestry present exactly if the anchors differ
   * @param inclusion if present, the voter could see {@code first} in the chain when it signed
   *     {@code second}, so no fence excuses it
   */
  record OfRecords(
      long epoch,
      int offenderIndex,
      long proposalNumber,
      EpochRecord first,
      EpochRecord second,
      Optional<Ancestry> ancestry,
      Optional<Inclusion> inclusion)
      implements Evidence {
    private static final int TAG = 0xfe;
    private static final int INCLUSION_TAG = 0xfc;

    public OfRecords(
        long epoch,
        int offenderIndex,
        long proposalNumber,
        EpochRecord first,
        EpochRecord second,
        Optional<Ancestry> ancestry) {
      this(epoch, offenderIndex, proposalNumber, first, second, ancestry, Optional.empty());
    }

    public OfRecords {
      checkOffender(epoch, offenderIndex);
      checkArgument(
          first.epoch() <= epoch && second.epoch() <= epoch,
          "the epochs of the records must be <= %s, got %s and %s",
          epoch,
          first.epoch(),
          second.epoch());
      checkArgument(
          first
              .record()
              .choices()
              .findConflict(second.record().choices())
              .equals(OptionalLong.of(proposalNumber)),
          "proposal_number %s is not the first on which the records differ",
          proposalNumber);
      Anchor firstAnchor = first.record().anchor();
      Anchor secondAnchor = second.record().anchor();
      checkArgument(
          ancestry.isPresent()
              ? firstAnchor.height() < secondAnchor.height()
              : firstAnchor.equals(secondAnchor),
          "expected equal anchors without an ancestry, or a lower first anchor with one");
    }

    /** Returns this evidence for a later epoch, in which the voter has {@code nodeIndex}. */
    public OfRecords withEpoch(long laterEpoch, int nodeIndex) {
      return new OfRecords(
          laterEpoch, nodeIndex, proposalNumber, first, second, ancestry, inclusion);
    }

    public OfRecords withInclusion(Optional<Inclusion> proof) {
      return new OfRecords(epoch, offenderIndex, proposalNumber, first, second, ancestry, proof);
    }

    @Override
    public OfRecords withoutInclusion() {
      return withInclusion(Optional.empty());
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(inclusion.isEmpty() ? TAG : INCLUSION_TAG)
          .writeLong(epoch)
          .writeCount(offenderIndex)
          .writeLong(proposalNumber)
          .write(first)
          .write(second)
          .writeOptional(ancestry);
      inclusion.ifPresent(writer::write);
    }

    @Override
    public OffenseKind kind() {
      return OffenseKind.CONFLICTING_BALLOTS;
    }

    @Override
    public IntStream streamOffenders() {
      return IntStream.of(offenderIndex);
    }
  }

  /**
   * A record of a block in {@code epoch} that contradicts a recorded ballot, from rules version 4
   * on. Execution derives it, so it is never an input. Its proof adds the earlier record.
   */
  record OfContradiction(long epoch, int offenderIndex, long proposalNumber, RangeRecord record)
      implements Evidence {
    private static final int TAG = 0xfd;

    public OfContradiction {
      checkOffender(epoch, offenderIndex);
      Limits.checkCounter("proposal_number", proposalNumber);
      checkArgument(
          record.choices().get(proposalNumber) != Choice.BLANK,
          "the record has no ballot on proposal_number %s",
          proposalNumber);
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeByte(TAG)
          .writeLong(epoch)
          .writeCount(offenderIndex)
          .writeLong(proposalNumber)
          .write(record);
    }

    @Override
    public OffenseKind kind() {
      return OffenseKind.CONFLICTING_BALLOTS;
    }

    @Override
    public IntStream streamOffenders() {
      return IntStream.of(offenderIndex);
    }
  }
}
