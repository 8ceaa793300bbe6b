package coop.cirrane.crypto;

/** Holds a BLS12-381 private key. Implementations are thread-safe. */
public interface BlsSigner {
  BlsPublicKey getPublicKey();

  /** Returns an uncompressed signature, which a collector parses 25 times faster. */
  BlsSignature sign(byte[] message);

  /** Returns the compressed proof of possession of the private key. */
  BlsSignature provePossession();
}
