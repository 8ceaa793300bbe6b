package coop.cirrane.core.proposal;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.crypto.SignatureScheme;

/**
 * A member's signed request to close its open proposal. The ledger checks that the key is the
 * proposer's.
 */
public record Withdrawal(Digest proposalId, Ed25519PublicKey memberKey, Ed25519Signature signature)
    implements Encodable {
  public static Withdrawal sign(Digest ledgerId, Digest proposalId, Ed25519Signer signer) {
    return new Withdrawal(
        proposalId, signer.getPublicKey(), signer.sign(toSignedBytes(ledgerId, proposalId)));
  }

  public boolean verify(SignatureScheme scheme, Digest ledgerId) {
    return scheme.verifyEd25519(memberKey, toSignedBytes(ledgerId, proposalId), signature);
  }

  private static byte[] toSignedBytes(Digest ledgerId, Digest proposalId) {
    return Domain.WITHDRAWAL.startMessage(ledgerId).write(proposalId).toBytes();
  }

  public static Withdrawal read(ByteReader reader) {
    return new Withdrawal(
        Digest.read(reader), reader.readEd25519PublicKey(), reader.readEd25519Signature());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.write(proposalId).writeFixed(memberKey.toBytes()).writeFixed(signature.toBytes());
  }
}
