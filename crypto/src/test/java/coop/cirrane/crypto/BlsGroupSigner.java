package coop.cirrane.crypto;

import com.google.common.primitives.Bytes;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/**
 * Produces a real aggregate signature with one signing, under the sum of the group's private keys.
 */
public final class BlsGroupSigner {
  private static final BigInteger GROUP_ORDER =
      new BigInteger("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16);

  private final byte[] secret;

  /** Takes the seeds of {@link BlsPrivateKey#fromSeed}. */
  public BlsGroupSigner(List<byte[]> seeds) {
    BigInteger sum = BigInteger.ZERO;
    for (byte[] seed : seeds) {
      byte[] scalar = Bls12381.deriveSecret(seed);
      Bytes.reverse(scalar);
      sum = sum.add(new BigInteger(1, scalar));
    }
    byte[] scalar = sum.mod(GROUP_ORDER).toByteArray();
    Bytes.reverse(scalar);
    secret = Arrays.copyOf(scalar, 32);
  }

  public BlsSignature sign(byte[] message) {
    return Bls12381.aggregate(List.of(Bls12381.sign(secret, message, Bls12381.SIGNATURE_DOMAIN)))
        .orElseThrow();
  }
}
