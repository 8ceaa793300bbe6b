package coop.cirrane.core.block;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.SignatureScheme;

/**
 * A restarted node's fresh nonce. Its finalization bounds what the node signed before the restart.
 */
public record Rejoin(int nodeIndex, Digest nonce, Ed25519Signature signature) implements Encodable {
  /** From rules version 2 on, a record with this nonce asks for a new epoch instead. */
  public static final Digest EPOCH_REQUEST_NONCE = new Digest(-1, -1, -1, -1);

  public static byte[] toSignedBytes(EpochId epochId, Digest nonce) {
    return epochId.startMessage(Domain.REJOIN).write(nonce).toBytes();
  }

  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return epoch.verifySingle(scheme, nodeIndex, toSignedBytes(epoch.id(), nonce), signature);
  }

  public static Rejoin read(ByteReader reader) {
    return new Rejoin(
        reader.readCount(Limits.MAX_NODE_COUNT - 1),
        Digest.read(reader),
        reader.readEd25519Signature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeCount(nodeIndex).write(nonce).writeFixed(signature.toBytes());
  }
}
