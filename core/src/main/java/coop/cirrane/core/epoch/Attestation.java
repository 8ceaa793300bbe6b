package coop.cirrane.core.epoch;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.SignatureScheme;
import java.util.stream.IntStream;

/** The signature of one node, or of a group of nodes, over one message. */
public sealed interface Attestation extends Encodable {
  IntStream streamSigners();

  boolean hasSigner(int nodeIndex);

  /** Returns whether every signer index exists in a snapshot of {@code nodeCount} nodes. */
  boolean fitsNodeCount(int nodeCount);

  boolean verify(SignatureScheme scheme, Epoch epoch, byte[] message);

  static Attestation read(ByteReader reader) {
    return reader.readBoolean()
        ? new Aggregate(NodeSet.read(reader), reader.readCompressedBlsSignature())
        : new Single(reader.readCount(Limits.MAX_NODE_COUNT - 1), reader.readEd25519Signature());
  }

  /** One node's Ed25519 signature. */
  record Single(int signerIndex, Ed25519Signature signature) implements Attestation {
    public Single {
      checkArgument(signerIndex >= 0, "signerIndex must be >= 0, got %s", signerIndex);
    }

    @Override
    public IntStream streamSigners() {
      return IntStream.of(signerIndex);
    }

    @Override
    public boolean hasSigner(int nodeIndex) {
      return nodeIndex == signerIndex;
    }

    @Override
    public boolean fitsNodeCount(int nodeCount) {
      return signerIndex < nodeCount;
    }

    @Override
    public boolean verify(SignatureScheme scheme, Epoch epoch, byte[] message) {
      return epoch.verifySingle(scheme, signerIndex, message, signature);
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeBoolean(false).writeCount(signerIndex).writeFixed(signature.toBytes());
    }
  }

  /** The sum of the BLS signatures of one or more nodes. */
  record Aggregate(NodeSet signers, BlsSignature signature) implements Attestation {

    @Override
    public IntStream streamSigners() {
      return signers.stream();
    }

    @Override
    public boolean hasSigner(int nodeIndex) {
      return signers.contains(nodeIndex);
    }

    @Override
    public boolean fitsNodeCount(int nodeCount) {
      return signers.nodeCount() == nodeCount;
    }

    @Override
    public boolean verify(SignatureScheme scheme, Epoch epoch, byte[] message) {
      return epoch.verifyAggregate(scheme, signers, message, signature);
    }

    @Override
    public void write(ByteWriter writer) {
      checkArgument(
          signature.isCompressed(), "an aggregate signature must be compressed to be encoded");
      writer.writeBoolean(true).write(signers).writeFixed(signature.toBytes());
    }
  }
}
