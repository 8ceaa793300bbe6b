package coop.cirrane.consensus.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.crypto.BlsSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One voter's record on its way to a leader.
 *
 * @param blsSignature the voter's uncompressed signature of the same message, with which a leader
 *     can record one aggregate in place of equal records
 */
public record SubmittedRecord(RangeRecord record, Optional<BlsSignature> blsSignature)
    implements Encodable {
  /** What a leader holds of one signer's records, by {@link #estimateMemoryBytes}. */
  public static final int MAX_BYTES_PER_SIGNER = 96 << 10;

  private static final int OBJECT_BYTES = 512;
  private static final int BYTES_PER_WORD = Integer.BYTES + Long.BYTES;

  public SubmittedRecord {
    checkArgument(
        record.attestation() instanceof VoterAttestation.Single,
        "record must have one signer, got an aggregate");
    checkArgument(
        blsSignature.filter(BlsSignature::isCompressed).isEmpty(),
        "blsSignature must be uncompressed");
  }

  public SubmittedRecord(RangeRecord record) {
    this(record, Optional.empty());
  }

  public int getVoterNumber() {
    return ((VoterAttestation.Single) record.attestation()).voterNumber();
  }

  /** Estimates the memory that holding it takes. Senders and receivers limit the same sum. */
  public int estimateMemoryBytes() {
    return estimateMemoryBytes(record.choices());
  }

  public static int estimateMemoryBytes(RangeChoices choices) {
    return OBJECT_BYTES + choices.byteCount() + BYTES_PER_WORD * choices.wordCount();
  }

  /**
   * Adjacent records share an equal anchor and equal choices. Most of a relay's records differ only
   * in their signatures, and a leader visits each of them many times.
   */
  static List<SubmittedRecord> readList(ByteReader reader, int maxCount) {
    List<SubmittedRecord> records = new ArrayList<>();
    for (int count = reader.readCount(maxCount); count > 0; count--) {
      RangeRecord record =
          records.isEmpty()
              ? RangeRecord.read(reader)
              : readNextRecord(reader, records.getLast().record);
      records.add(
          new SubmittedRecord(
              record, reader.readOptional(ByteReader::readUncompressedBlsSignature)));
    }
    return List.copyOf(records);
  }

  private static RangeRecord readNextRecord(ByteReader reader, RangeRecord previous) {
    Anchor anchor = Anchor.read(reader);
    return new RangeRecord(
        anchor.equals(previous.anchor()) ? previous.anchor() : anchor,
        previous.choices().skipIfNext(reader) ? previous.choices() : RangeChoices.read(reader),
        VoterAttestation.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(record).writeBoolean(blsSignature.isPresent());
    blsSignature.ifPresent(signature -> writer.writeFixed(signature.toBytes()));
  }
}
