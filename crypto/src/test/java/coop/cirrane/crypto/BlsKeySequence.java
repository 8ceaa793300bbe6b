package coop.cirrane.crypto;

import com.google.common.primitives.Bytes;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import supranational.blst.P1;

/**
 * BLS keys whose secrets are consecutive numbers, so that one process can sign for hundreds of
 * emulated nodes: each further signature of a message costs one point addition. Thread-safe.
 */
public final class BlsKeySequence {
  /** The sum of 2^20 such secrets stays below the group order. */
  private final BigInteger firstSecret = new BigInteger(230, new SecureRandom()).setBit(230);

  private static byte[] encodeSecret(BigInteger secret) {
    byte[] scalar = secret.toByteArray();
    Bytes.reverse(scalar);
    return Arrays.copyOf(scalar, Blst.SCALAR_SIZE);
  }

  private BigInteger getSecret(int index) {
    return firstSecret.add(BigInteger.valueOf(index));
  }

  private static BlsSignature sign(BigInteger secret, byte[] message, byte[] domain) {
    return Bls12381.sign(encodeSecret(secret), message, domain);
  }

  private static BlsSignature compress(BlsSignature signature) {
    return Bls12381.aggregate(List.of(signature)).orElseThrow();
  }

  public BlsPublicKey getPublicKey(int index) {
    return Bls12381.derivePublicKey(encodeSecret(getSecret(index)));
  }

  public BlsSignature provePossession(int index) {
    return compress(
        sign(getSecret(index), getPublicKey(index).toBytes(), Bls12381.POSSESSION_DOMAIN));
  }

  /** Returns the compressed sum of the signatures of the keys with {@code indexes}. */
  public BlsSignature signAggregate(IntStream indexes, byte[] message) {
    BigInteger sum = indexes.mapToObj(this::getSecret).reduce(BigInteger.ZERO, BigInteger::add);
    return compress(sign(sum, message, Bls12381.SIGNATURE_DOMAIN));
  }

  /** Returns the uncompressed signatures of the first {@code keyCount} keys. */
  public List<BlsSignature> signEach(int keyCount, byte[] message) {
    P1 point = new P1(sign(firstSecret, message, Bls12381.SIGNATURE_DOMAIN).toBytes());
    P1 step = new P1(sign(BigInteger.ONE, message, Bls12381.SIGNATURE_DOMAIN).toBytes());
    List<BlsSignature> signatures = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      signatures.add(BlsSignature.fromBytes(point.serialize()));
      point.add(step);
    }
    return signatures;
  }
}
