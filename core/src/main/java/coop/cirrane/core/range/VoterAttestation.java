package coop.cirrane.core.range;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Signature;

/** The signature of one voter, or of several, over the message of a {@link RangeRecord}. */
public sealed interface VoterAttestation extends Encodable {
  /**
   * Returns the signers' indexes in the snapshot of the recording epoch, in ascending order. The
   * result is empty if the attestation does not fit {@code snapshot}.
   */
  int[] listNodeIndexes(Snapshot snapshot);

  static VoterAttestation read(ByteReader reader) {
    return reader.readBoolean()
        ? new Aggregate(NodeSet.read(reader), reader.readCompressedBlsSignature())
        : new Single(reader.readCount(Integer.MAX_VALUE), reader.readEd25519Signature());
  }

  /** One voter's Ed25519 signature. It has the same meaning in every epoch. */
  record Single(int voterNumber, Ed25519Signature signature) implements VoterAttestation {
    public Single {
      checkArgument(voterNumber >= 0, "voterNumber must be >= 0, got %s", voterNumber);
    }

    @Override
    public int[] listNodeIndexes(Snapshot snapshot) {
      int nodeIndex = snapshot.indexOfVoter(voterNumber);
      return nodeIndex < 0 ? new int[0] : new int[] {nodeIndex};
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeBoolean(false).writeCount(voterNumber).writeFixed(signature.toBytes());
    }
  }

  /** The sum of BLS signatures. {@code signers} holds node indexes of the recording epoch. */
  record Aggregate(NodeSet signers, BlsSignature signature) implements VoterAttestation {
    public Aggregate {
      checkArgument(signature.isCompressed(), "an aggregate signature must be compressed");
    }

    @Override
    public int[] listNodeIndexes(Snapshot snapshot) {
      return signers.nodeCount() == snapshot.nodeCount() ? signers.stream().toArray() : new int[0];
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeBoolean(true).write(signers).writeFixed(signature.toBytes());
    }
  }
}
