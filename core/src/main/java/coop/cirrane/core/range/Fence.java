package coop.cirrane.core.range;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;

/**
 * A started voter's fresh nonce. No record that the voter signed before it counts after its block.
 *
 * @param previousNonce that of the voter's latest signed fence, or zero, so a fence is valid once
 */
public record Fence(int voterNumber, Digest previousNonce, Digest nonce, Ed25519Signature signature)
    implements Encodable {
  public Fence {
    checkArgument(voterNumber >= 0, "voterNumber must be >= 0, got %s", voterNumber);
    checkArgument(
        !nonce.isZero() && !nonce.equals(previousNonce),
        "nonce must differ from zero and from previousNonce, got %s",
        nonce);
  }

  public static Fence sign(
      Digest ledgerId, int voterNumber, Digest previousNonce, Digest nonce, Ed25519Signer signer) {
    return new Fence(
        voterNumber,
        previousNonce,
        nonce,
        signer.sign(toSignedBytes(ledgerId, voterNumber, previousNonce, nonce)));
  }

  private static byte[] toSignedBytes(
      Digest ledgerId, int voterNumber, Digest previousNonce, Digest nonce) {
    return Domain.FENCE
        .startMessage(ledgerId)
        .writeCount(voterNumber)
        .write(previousNonce)
        .write(nonce)
        .toBytes();
  }

  public boolean verify(SignatureScheme scheme, Epoch epoch) {
    return epoch.verifySingle(
        scheme,
        epoch.snapshot().indexOfVoter(voterNumber),
        toSignedBytes(epoch.genesis().ledgerId(), voterNumber, previousNonce, nonce),
        signature);
  }

  public static Fence read(ByteReader reader) {
    return new Fence(
        reader.readCount(Integer.MAX_VALUE),
        Digest.read(reader),
        Digest.read(reader),
        reader.readEd25519Signature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeCount(voterNumber)
        .write(previousNonce)
        .write(nonce)
        .writeFixed(signature.toBytes());
  }
}
