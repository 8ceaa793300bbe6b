package coop.cirrane.crypto;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * An insecure stand-in for large simulations, with the byte lengths and the algebra of the real
 * scheme. A key is a 64-bit integer k and its BLS signature is k * hash(message) modulo 2^64, so
 * signatures aggregate by addition and errors can cancel.
 */
public enum ModelledSignatureScheme implements SignatureScheme {
  INSTANCE;

  private static final HashFunction HASH = Hashing.farmHashFingerprint64();
  private static final long POSSESSION_FACTOR = 0x9e3779b97f4a7c15L;
  private static final byte[] ZEROS = new byte[BlsSignature.UNCOMPRESSED_LENGTH];

  public static Ed25519Signer createEd25519Signer(byte[] seed) {
    return new ModelledEd25519Signer(
        Ed25519PublicKey.fromBytes(encode(hashToOdd(seed), Ed25519PublicKey.LENGTH)));
  }

  public static BlsSigner createBlsSigner(byte[] seed) {
    return new ModelledBlsSigner(
        BlsPublicKey.fromBytes(encode(hashToOdd(seed), BlsPublicKey.LENGTH)));
  }

  /**
   * Returns the signer whose key, with a valid proof of possession, cancels the sum of {@code
   * keys}.
   */
  public static BlsSigner createCancellingBlsSigner(List<BlsPublicKey> keys) {
    long sum = keys.stream().mapToLong(ModelledSignatureScheme::decode).sum();
    return new ModelledBlsSigner(BlsPublicKey.fromBytes(encode(-sum, BlsPublicKey.LENGTH)));
  }

  /** Returns a well-formed wrong signature. Offsets that sum to zero cancel in an aggregate. */
  public static BlsSignature addOffset(BlsSignature signature, long offset) {
    return BlsSignature.fromBytes(encode(decode(signature) + offset, signature.bytes.length));
  }

  @Override
  public boolean verifyEd25519(Ed25519PublicKey key, byte[] message, Ed25519Signature signature) {
    return isValidKey(key) && hasValue(signature, decode(key) * hashToOdd(message));
  }

  @Override
  public Ed25519Signer deriveEd25519Signer(byte[] seed) {
    return createEd25519Signer(seed);
  }

  @Override
  public boolean isValidKey(Ed25519PublicKey key) {
    return isWellFormed(key) && decode(key) != 0;
  }

  @Override
  public boolean verifyBls(List<BlsPublicKey> keys, byte[] message, BlsSignature signature) {
    long keySum = 0;
    for (BlsPublicKey key : keys) {
      if (!isWellFormed(key) || decode(key) == 0) {
        return false;
      }
      keySum += decode(key);
    }
    return keySum != 0 && hasValue(signature, keySum * hashToOdd(message));
  }

  @Override
  public boolean verifyPossession(BlsPublicKey key, BlsSignature proof) {
    return isWellFormed(key)
        && decode(key) != 0
        && hasValue(proof, decode(key) * POSSESSION_FACTOR);
  }

  @Override
  public Optional<BlsSignature> aggregate(List<BlsSignature> signatures) {
    long sum = 0;
    for (BlsSignature signature : signatures) {
      if (!isWellFormed(signature)) {
        return Optional.empty();
      }
      sum += decode(signature);
    }
    return signatures.isEmpty()
        ? Optional.empty()
        : Optional.of(BlsSignature.fromBytes(encode(sum, BlsSignature.COMPRESSED_LENGTH)));
  }

  /** Odd values are invertible modulo 2^64, so no product hides a difference. */
  private static long hashToOdd(byte[] bytes) {
    return HASH.hashBytes(bytes).asLong() | 1;
  }

  private static byte[] encode(long value, int length) {
    return ByteBuffer.allocate(length).putLong(value).array();
  }

  private static long decode(EncodedValue value) {
    return ByteBuffer.wrap(value.bytes).getLong();
  }

  private static boolean isWellFormed(EncodedValue value) {
    int length = value.bytes.length;
    return Arrays.equals(value.bytes, Long.BYTES, length, ZEROS, Long.BYTES, length);
  }

  private static boolean hasValue(EncodedValue value, long expected) {
    return isWellFormed(value) && decode(value) == expected;
  }

  private record ModelledEd25519Signer(Ed25519PublicKey key) implements Ed25519Signer {
    @Override
    public Ed25519PublicKey getPublicKey() {
      return key;
    }

    @Override
    public Ed25519Signature sign(byte[] message) {
      return Ed25519Signature.fromBytes(
          encode(decode(key) * hashToOdd(message), Ed25519Signature.LENGTH));
    }
  }

  private record ModelledBlsSigner(BlsPublicKey key) implements BlsSigner {
    @Override
    public BlsPublicKey getPublicKey() {
      return key;
    }

    @Override
    public BlsSignature sign(byte[] message) {
      return BlsSignature.fromBytes(
          encode(decode(key) * hashToOdd(message), BlsSignature.UNCOMPRESSED_LENGTH));
    }

    @Override
    public BlsSignature provePossession() {
      return BlsSignature.fromBytes(
          encode(decode(key) * POSSESSION_FACTOR, BlsSignature.COMPRESSED_LENGTH));
    }
  }
}
