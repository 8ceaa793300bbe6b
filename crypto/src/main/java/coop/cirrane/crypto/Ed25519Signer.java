package coop.cirrane.crypto;

/** Holds an Ed25519 private key. Implementations are thread-safe. */
public interface Ed25519Signer {
  Ed25519PublicKey getPublicKey();

  Ed25519Signature sign(byte[] message);
}
