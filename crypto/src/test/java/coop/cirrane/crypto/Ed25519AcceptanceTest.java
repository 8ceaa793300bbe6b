package coop.cirrane.crypto;

import static coop.cirrane.crypto.SignatureSchemeContractTest.createSeed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins each acceptance rule on which Ed25519 libraries differ. */
class Ed25519AcceptanceTest {
  static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;
  static final BigInteger FIELD_PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  static final byte[] MESSAGE = {1, 2, 3};
  static final byte[] IDENTITY = encodeInteger(BigInteger.ONE);

  private final byte[] key = derivePoint(1);
  private final byte[] noncePoint = derivePoint(2);
  private final BigInteger nonce = deriveScalar(2);

  @Test
  void matchesRfc8032TestVectorOne() {
    var signer =
        Ed25519PrivateKey.fromSeed(
            HexFormat.of()
                .parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"));
    assertEquals(
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
        signer.getPublicKey().toHex());
    assertEquals(
        "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
            + "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b",
        signer.sign(new byte[0]).toHex());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0100000000000000000000000000000000000000000000000000000000000000", // identity
        "0100000000000000000000000000000000000000000000000000000000000080", // x = -0
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // y = p + 1
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // order 2
        "0000000000000000000000000000000000000000000000000000000000000000", // order 4
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a", // order 8
        "0200000000000000000000000000000000000000000000000000000000000000", // not on the curve
      })
  void rejectsKeyWithoutPrimeOrder(String keyHex) {
    assertFalse(SCHEME.isValidKey(Ed25519PublicKey.fromHex(keyHex)));
    assertFalse(verifySignature(HexFormat.of().parseHex(keyHex), IDENTITY, BigInteger.ZERO));
  }

  @Test
  void rejectsKeyOfMixedOrder() {
    byte[] mixedKey = addOrderTwoPoint(key);
    assertFalse(SCHEME.isValidKey(Ed25519PublicKey.fromBytes(mixedKey)));
    // Half of these satisfy the verification equation.
    for (int index = 2; index < 20; index++) {
      byte[] point = derivePoint(index);
      assertFalse(verifySignature(mixedKey, point, computeS(mixedKey, point, deriveScalar(index))));
    }
  }

  @Test
  void rejectsUnreducedS() {
    BigInteger s = computeS(key, noncePoint, nonce);
    assertTrue(verifySignature(key, noncePoint, s));
    assertFalse(verifySignature(key, noncePoint, s.add(GROUP_ORDER)));
  }

  @Test
  void rejectsSignatureThatHoldsOnlyWithTheCofactor() {
    byte[] mixedPoint = addOrderTwoPoint(noncePoint);
    assertFalse(verifySignature(key, mixedPoint, computeS(key, mixedPoint, nonce)));
  }

  @Test
  void acceptsIdentityROnlyInCanonicalEncoding() {
    assertTrue(verifySignature(key, IDENTITY, computeS(key, IDENTITY, BigInteger.ZERO)));
    for (BigInteger alias :
        new BigInteger[] {FIELD_PRIME.add(BigInteger.ONE), BigInteger.ONE.setBit(255)}) {
      byte[] point = encodeInteger(alias);
      assertFalse(verifySignature(key, point, computeS(key, point, BigInteger.ZERO)));
    }
  }

  private static boolean verifySignature(byte[] publicKey, byte[] r, BigInteger s) {
    return SCHEME.verifyEd25519(
        Ed25519PublicKey.fromBytes(publicKey),
        MESSAGE,
        Ed25519Signature.fromBytes(Bytes.concat(r, encodeInteger(s))));
  }

  static BigInteger computeS(byte[] publicKey, byte[] r, BigInteger nonceScalar) {
    BigInteger challenge =
        decodeInteger(Hashing.sha512().hashBytes(Bytes.concat(r, publicKey, MESSAGE)).asBytes());
    return nonceScalar.add(challenge.multiply(deriveScalar(1))).mod(GROUP_ORDER);
  }

  static byte[] derivePoint(int seedIndex) {
    return Ed25519PrivateKey.fromSeed(createSeed(seedIndex)).getPublicKey().toBytes();
  }

  static BigInteger deriveScalar(int seedIndex) {
    byte[] digest = Hashing.sha512().hashBytes(createSeed(seedIndex)).asBytes();
    return decodeInteger(Arrays.copyOf(digest, 32))
        .clearBit(255)
        .setBit(254)
        .shiftRight(3)
        .shiftLeft(3);
  }

  /** (x, y) + (0, -1) = (-x, -y). */
  static byte[] addOrderTwoPoint(byte[] point) {
    BigInteger encoding = decodeInteger(point);
    BigInteger negatedY = FIELD_PRIME.subtract(encoding.clearBit(255));
    return encodeInteger(encoding.testBit(255) ? negatedY : negatedY.setBit(255));
  }

  static BigInteger decodeInteger(byte[] littleEndian) {
    byte[] bytes = littleEndian.clone();
    Bytes.reverse(bytes);
    return new BigInteger(1, bytes);
  }

  static byte[] encodeInteger(BigInteger value) {
    byte[] bytes = value.toByteArray();
    Bytes.reverse(bytes);
    return Arrays.copyOf(bytes, 32);
  }
}
