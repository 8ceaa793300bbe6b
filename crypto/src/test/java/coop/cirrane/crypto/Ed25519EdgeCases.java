package coop.cirrane.crypto;

import static coop.cirrane.crypto.Ed25519AcceptanceTest.FIELD_PRIME;
import static coop.cirrane.crypto.Ed25519AcceptanceTest.GROUP_ORDER;
import static coop.cirrane.crypto.Ed25519AcceptanceTest.IDENTITY;
import static coop.cirrane.crypto.Ed25519AcceptanceTest.MESSAGE;
import static coop.cirrane.crypto.Ed25519AcceptanceTest.addOrderTwoPoint;
import static coop.cirrane.crypto.Ed25519AcceptanceTest.computeS;
import static coop.cirrane.crypto.Ed25519AcceptanceTest.decodeInteger;
import static coop.cirrane.crypto.Ed25519AcceptanceTest.derivePoint;
import static coop.cirrane.crypto.Ed25519AcceptanceTest.deriveScalar;
import static coop.cirrane.crypto.Ed25519AcceptanceTest.encodeInteger;

import com.google.common.primitives.Bytes;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Signatures on which Ed25519 libraries differ, for the published test vectors. */
public final class Ed25519EdgeCases {
  /** One signature, in hex, with the result that docs/reference/cryptography.md requires. */
  public record Case(
      String description, String publicKey, String message, String signature, boolean valid) {}

  private Ed25519EdgeCases() {}

  public static List<Case> createCases() {
    byte[] key = derivePoint(1);
    byte[] noncePoint = derivePoint(2);
    BigInteger nonce = deriveScalar(2);
    BigInteger s = computeS(key, noncePoint, nonce);
    byte[] mixedPoint = addOrderTwoPoint(noncePoint);
    List<Case> cases = new ArrayList<>();
    cases.add(createCase("ordinary signature", key, noncePoint, s, true));
    cases.add(createCase("S + L", key, noncePoint, s.add(GROUP_ORDER), false));
    cases.add(
        createCase(
            "R of mixed order; holds only with the cofactor",
            key,
            mixedPoint,
            computeS(key, mixedPoint, nonce),
            false));
    cases.add(
        createCase(
            "R is the identity", key, IDENTITY, computeS(key, IDENTITY, BigInteger.ZERO), true));
    for (BigInteger alias : List.of(FIELD_PRIME.add(BigInteger.ONE), BigInteger.ONE.setBit(255))) {
      byte[] point = encodeInteger(alias);
      cases.add(
          createCase(
              "R is a non-canonical identity",
              key,
              point,
              computeS(key, point, BigInteger.ZERO),
              false));
      cases.add(
          createCase("A is a non-canonical identity", point, IDENTITY, BigInteger.ZERO, false));
    }
    cases.add(createCase("A is the identity", IDENTITY, IDENTITY, BigInteger.ZERO, false));
    cases.add(
        createCase(
            "A has order 2",
            addOrderTwoPoint(encodeInteger(BigInteger.ONE.setBit(255))),
            IDENTITY,
            BigInteger.ZERO,
            false));
    byte[] mixedKey = addOrderTwoPoint(key);
    for (int index = 2; index < 10; index++) {
      byte[] point = derivePoint(index);
      cases.add(
          createCase(
              "A of mixed order; the equation holds if k is even",
              mixedKey,
              point,
              computeS(mixedKey, point, deriveScalar(index)),
              false));
    }
    return cases;
  }

  /** Returns the signature with S + L, which satisfies the equation but is not canonical. */
  public static Ed25519Signature addGroupOrder(Ed25519Signature signature) {
    byte[] bytes = signature.toBytes();
    return Ed25519Signature.fromBytes(
        Bytes.concat(
            Arrays.copyOf(bytes, 32),
            encodeInteger(decodeInteger(Arrays.copyOfRange(bytes, 32, 64)).add(GROUP_ORDER))));
  }

  private static Case createCase(
      String description, byte[] key, byte[] r, BigInteger s, boolean isValid) {
    HexFormat hex = HexFormat.of();
    return new Case(
        description,
        hex.formatHex(key),
        hex.formatHex(MESSAGE),
        hex.formatHex(Bytes.concat(r, encodeInteger(s))),
        isValid);
  }
}
