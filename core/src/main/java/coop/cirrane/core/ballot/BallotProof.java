package coop.cirrane.core.ballot;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.crypto.SignatureScheme;

/** Signed ballots on one batch, whose opening hash the context gives: a sheet or a leaf. */
public sealed interface BallotProof extends Encodable permits BallotRecord, SignedLeaf {
  Attestation attestation();

  /** Requires a position of a batch for which {@link #fitsBatchSize} holds. */
  Choice getChoice(int position);

  boolean fitsBatchSize(int batchSize);

  /** Returns the message that the attestation signs. */
  byte[] toSignedBytes(EpochId epochId, Digest openingHash);

  /**
   * Writes what, with the epoch, determines {@link #toSignedBytes}. No such encoding is a prefix of
   * another.
   */
  void writeSignedContent(Digest openingHash, ByteWriter writer);

  /** Returns this proof in a form that a receipt file holds. */
  default BallotProof toStandalone() {
    return this;
  }

  default boolean verify(SignatureScheme scheme, Epoch epoch, Digest openingHash) {
    return attestation().verify(scheme, epoch, toSignedBytes(epoch.id(), openingHash));
  }

  /** A leaf starts with a zero byte, which as a sheet's size would fit no batch. */
  static BallotProof read(ByteReader reader) {
    return reader.peekByte() == 0 ? LeafProof.read(reader) : BallotRecord.read(reader);
  }
}
