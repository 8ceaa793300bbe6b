package coop.cirrane.consensus.protocol;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.SignatureScheme;

/**
 * The key with which a leader signs {@link BlockPart}s in one epoch, with the signature of its node
 * key. The replica holds the private key, so that no part waits for the signer.
 */
public record StreamKey(Ed25519PublicKey publicKey, Ed25519Signature signature)
    implements Encodable {
  public static byte[] toSignedBytes(EpochId epochId, Ed25519PublicKey publicKey) {
    return epochId.startMessage(Domain.STREAM_KEY).writeFixed(publicKey.toBytes()).toBytes();
  }

  public boolean verify(SignatureScheme scheme, Epoch epoch, int nodeIndex) {
    return epoch.verifySingle(scheme, nodeIndex, toSignedBytes(epoch.id(), publicKey), signature);
  }

  static StreamKey read(ByteReader reader) {
    return new StreamKey(reader.readEd25519PublicKey(), reader.readEd25519Signature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeFixed(publicKey.toBytes()).writeFixed(signature.toBytes());
  }
}
