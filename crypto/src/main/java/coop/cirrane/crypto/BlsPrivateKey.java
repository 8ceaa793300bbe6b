package coop.cirrane.crypto;

import java.util.List;

/** A BLS12-381 private key held in process memory. */
public final class BlsPrivateKey implements BlsSigner {
  public static final int SEED_LENGTH = 32;

  private final byte[] secret;
  private final BlsPublicKey publicKey;

  private BlsPrivateKey(byte[] secret) {
    this.secret = secret;
    this.publicKey = Bls12381.derivePublicKey(secret);
  }

  /** Derives the key by KeyGen of draft-irtf-cfrg-bls-signature-04 with an empty key_info. */
  public static BlsPrivateKey fromSeed(byte[] seed) {
    return new BlsPrivateKey(
        Bls12381.deriveSecret(EncodedValue.copyWithLength("BLS seed", seed, SEED_LENGTH)));
  }

  @Override
  public BlsPublicKey getPublicKey() {
    return publicKey;
  }

  @Override
  public BlsSignature sign(byte[] message) {
    return Bls12381.sign(secret, message, Bls12381.SIGNATURE_DOMAIN);
  }

  @Override
  public BlsSignature provePossession() {
    BlsSignature proof = Bls12381.sign(secret, publicKey.bytes, Bls12381.POSSESSION_DOMAIN);
    return Bls12381.aggregate(List.of(proof)).orElseThrow();
  }
}
