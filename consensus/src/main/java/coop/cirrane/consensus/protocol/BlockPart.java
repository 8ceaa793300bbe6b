package coop.cirrane.consensus.protocol;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One signed unit of a leader's stream. Gateways and relays forward it without decoding the
 * payload.
 *
 * @param payload an encoded {@link BlockOutline} if {@code id} says so, and otherwise a {@link
 *     BodySegment}
 */
public record BlockPart(PartId id, byte[] payload, StreamKey key, Ed25519Signature signature)
    implements Encodable {
  public static final int MAX_PAYLOAD_BYTES = 64 << 10;

  /** The most inputs that a leader puts into a part, which leaves space for anchors. */
  public static final int MAX_INPUT_BYTES = 48 << 10;

  /** {@code signer} holds the private half of {@code key}. */
  public static BlockPart sign(
      EpochId epochId, PartId id, byte[] payload, StreamKey key, Ed25519Signer signer) {
    return new BlockPart(id, payload, key, signer.sign(toSignedBytes(epochId, id, payload)));
  }

  /** Returns whether {@link #key} signed this part. It does not check whose key that is. */
  public boolean verify(SignatureScheme scheme, EpochId epochId) {
    return scheme.verifyEd25519(key.publicKey(), toSignedBytes(epochId, id, payload), signature);
  }

  private static byte[] toSignedBytes(EpochId epochId, PartId id, byte[] payload) {
    return epochId.startMessage(Domain.BLOCK_PART).write(id).writeHashOf(payload).toBytes();
  }

  static BlockPart read(ByteReader reader) {
    return new BlockPart(
        PartId.read(reader),
        reader.readBytes(MAX_PAYLOAD_BYTES),
        StreamKey.read(reader),
        reader.readEd25519Signature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(id).writeBytes(payload).write(key).writeFixed(signature.toBytes());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof BlockPart part
        && id.equals(part.id)
        && signature.equals(part.signature)
        && key.equals(part.key)
        && Arrays.equals(payload, part.payload);
  }

  @Override
  public int hashCode() {
    return signature.hashCode();
  }

  @Override
  public String toString() {
    return "BlockPart[" + id + ", " + payload.length + " bytes]";
  }
}
