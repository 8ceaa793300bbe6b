package coop.cirrane.crypto;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Verifies and aggregates signatures. Implementations are thread-safe. Malformed keys and
 * signatures produce a negative result, never an exception.
 */
public interface SignatureScheme {
  boolean verifyEd25519(Ed25519PublicKey key, byte[] message, Ed25519Signature signature);

  /**
   * Returns whether {@link #verifyEd25519} holds for every check. It may cost less than they do
   * singly.
   */
  default boolean verifyAllEd25519(List<Ed25519Check> checks) {
    return checks.stream()
        .allMatch(check -> verifyEd25519(check.key(), check.message(), check.signature()));
  }

  /** Returns the signer of the key that 32 secret bytes determine. */
  default Ed25519Signer deriveEd25519Signer(byte[] seed) {
    return Ed25519PrivateKey.fromSeed(seed);
  }

  /** Returns whether {@code key} is canonically encoded and has prime order. */
  boolean isValidKey(Ed25519PublicKey key);

  /**
   * Returns whether {@code signature} is the aggregate of signatures over {@code message} by all of
   * {@code keys}. Each key must have passed {@link #verifyPossession}.
   */
  boolean verifyBls(List<BlsPublicKey> keys, byte[] message, BlsSignature signature);

  /**
   * Returns whether {@link #verifyBls} holds for every check. It may cost less than they do singly.
   */
  default boolean verifyAllBls(List<BlsCheck> checks) {
    return checks.stream()
        .allMatch(check -> verifyBls(check.keys(), check.message(), check.signature()));
  }

  /** Returns whether {@code key} is a non-identity subgroup element that {@code proof} covers. */
  boolean verifyPossession(BlsPublicKey key, BlsSignature proof);

  /** Returns whether {@link #verifyPossession} holds for every entry. It may cost less. */
  default boolean verifyAllPossessions(List<Map.Entry<BlsPublicKey, BlsSignature>> proofs) {
    return proofs.stream().allMatch(proof -> verifyPossession(proof.getKey(), proof.getValue()));
  }

  /**
   * Returns the compressed sum of {@code signatures}, or empty if one is not a curve point. The sum
   * is not verified.
   */
  Optional<BlsSignature> aggregate(List<BlsSignature> signatures);
}
