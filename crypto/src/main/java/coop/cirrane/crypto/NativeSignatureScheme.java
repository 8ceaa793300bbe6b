package coop.cirrane.crypto;

import java.security.Provider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The production scheme. docs/reference/cryptography.md states its acceptance rules, which every
 * verifier of the ledger must share.
 */
public enum NativeSignatureScheme implements SignatureScheme {
  INSTANCE;

  /** Returns the native library's provider, which also has ECDSA. */
  public static Provider getProvider() {
    return Ed25519Provider.PROVIDER;
  }

  /**
   * Accepts (R, S) exactly if {@link #isValidKey} holds for A, S is less than the group order, and
   * the canonical encoding of [S]B - [k]A equals the bytes of R. The equation has no cofactor.
   */
  @Override
  public boolean verifyEd25519(Ed25519PublicKey key, byte[] message, Ed25519Signature signature) {
    return Ed25519Provider.verify(key, message, signature);
  }

  @Override
  public boolean isValidKey(Ed25519PublicKey key) {
    return Ed25519Provider.isValidKey(key);
  }

  /** Rejects an empty list, keys that sum to the identity, and the identity signature. */
  @Override
  public boolean verifyBls(List<BlsPublicKey> keys, byte[] message, BlsSignature signature) {
    return verifyAllBls(List.of(new BlsCheck(keys, message, signature)));
  }

  @Override
  public boolean verifyAllBls(List<BlsCheck> checks) {
    return checks.isEmpty() || Bls12381.verify(checks, Bls12381.SIGNATURE_DOMAIN);
  }

  @Override
  public boolean verifyPossession(BlsPublicKey key, BlsSignature proof) {
    return verifyAllPossessions(List.of(Map.entry(key, proof)));
  }

  @Override
  public boolean verifyAllPossessions(List<Map.Entry<BlsPublicKey, BlsSignature>> proofs) {
    List<BlsCheck> checks = new ArrayList<>();
    for (var proof : proofs) {
      BlsPublicKey key = proof.getKey();
      if (!Bls12381.isInSubgroup(key)) {
        return false;
      }
      checks.add(new BlsCheck(List.of(key), key.bytes, proof.getValue()));
    }
    return checks.isEmpty() || Bls12381.verify(checks, Bls12381.POSSESSION_DOMAIN);
  }

  /** Also returns empty for an empty list. */
  @Override
  public Optional<BlsSignature> aggregate(List<BlsSignature> signatures) {
    return signatures.isEmpty() ? Optional.empty() : Bls12381.aggregate(signatures);
  }
}
