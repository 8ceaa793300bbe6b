package coop.cirrane.core.ballot;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.EpochId;

/** One sheet as the chain records it: signed by a single node or by a group. */
public record BallotRecord(ChoiceVector choices, Attestation attestation) implements BallotProof {
  public static BallotRecord read(ByteReader reader) {
    return new BallotRecord(ChoiceVector.read(reader), Attestation.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(choices).write(attestation);
  }

  @Override
  public Choice getChoice(int position) {
    return choices.get(position);
  }

  @Override
  public boolean fitsBatchSize(int batchSize) {
    return choices.size() == batchSize;
  }

  @Override
  public void writeSignedContent(Digest openingHash, ByteWriter writer) {
    // No set has a leaf count of 0.
    writer.writeCount(0).write(openingHash).write(choices);
  }

  @Override
  public byte[] toSignedBytes(EpochId epochId, Digest openingHash) {
    return new Sheet(openingHash, choices).toSignedBytes(epochId);
  }
}
