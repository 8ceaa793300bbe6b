package coop.cirrane.crypto;

import java.security.PrivateKey;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An Ed25519 private key held in process memory. */
public final class Ed25519PrivateKey implements Ed25519Signer {
  public static final int SEED_LENGTH = 32;

  private final PrivateKey importedKey;
  private final Ed25519PublicKey publicKey;

  private Ed25519PrivateKey(byte[] seed) {
    importedKey = Ed25519Provider.importPrivateKey(seed);
    byte[] publicKeyBytes = new byte[Ed25519PublicKey.LENGTH];
    Ed25519.generatePublicKey(seed, 0, publicKeyBytes, 0);
    publicKey = Ed25519PublicKey.fromBytes(publicKeyBytes);
  }

  /** Returns the key whose RFC 8032 private key is {@code seed}. */
  public static Ed25519PrivateKey fromSeed(byte[] seed) {
    return new Ed25519PrivateKey(EncodedValue.copyWithLength("Ed25519 seed", seed, SEED_LENGTH));
  }

  @Override
  public Ed25519PublicKey getPublicKey() {
    return publicKey;
  }

  @Override
  public Ed25519Signature sign(byte[] message) {
    return Ed25519Provider.sign(importedKey, message);
  }
}
